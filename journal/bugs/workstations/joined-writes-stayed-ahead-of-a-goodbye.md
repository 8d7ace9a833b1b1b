# Joined writes were still counted as ahead of a goodbye

**Found by** an independent tester (a model), by reading. It was not tried on real processes.

**How it showed.** In a test, three adjacent writes, a read and `DISC` arrived together. With all three started, the export still expected writes. So the client's other connections would have waited for the read too.

**Cause.** The writes before a goodbye were counted one by one, but a joined run was counted off as one.

**Fix.** Each is counted off as it joins.

**Test.** `TestJoinedWritesLeaveNoneAheadOfAGoodbye` fails without the fix.

**Cost.** One comparison for each joined write.
