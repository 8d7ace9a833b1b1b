# A backup was restored into a manager that its settings did not list

**Found by** an independent tester (a model), on real processes.

**How it showed.** An added manager's first settings list only the others. `managers restore` took them, and the cluster then had no leader.

**Cause.** The new log's members come from those settings, so the only manager that had it was no member.

**Fix.** The command refuses such settings before it writes anything.

**Test.** `TestARestoreNeedsSettingsThatListTheManagerItself`, which tests only the check.

**Cost.** None.
