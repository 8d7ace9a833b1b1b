# A copy was accepted as whole just as its resync began

An independent tester (a model) found it on real processes, with a slow disk under the leader.

**How it showed.** The operator accepts a stale copy. The cut-off primary returns before that commits, and begins to resync it. A snapshot that the copy never had was then listed as ready, and 15 of its 16 MiB read as old data or zeros.

**Cause.** The leader asks what the copy holds, and then commits. A resync needs no new epoch, and its first step gave the copy the primary's table.

**Fix.** The answer can no longer go out of date: a whole copy [stays as good as a stale one](a-begun-resync-lost-every-snapshot.md) all through its resync.
Putting the accepted head in the record would have found the race out, and then given up the copy's own snapshots.

**Test.** `TestACopyThatIsAcceptedAsItsResyncBeginsClaimsNoLaterSnapshot` reads zeros without the fix. The tester's script passes.

**Cost.** It holds from level 7. In this race the command does not say that some blocks may be newer than others.
