# `status` offered the copy of a server that never had the unit

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `finish-restore --gone` and `accept-loss`, `status` said that a bystander's copy was set aside, and offered `use-aside` for it.

**Cause.** A record needs two servers, so a restore fills the empty place with any. The acceptance then set that one aside like a holder.

**Fix.** The restore notes the servers of a waiting unit on which it found nothing, and the acceptance leaves them out. A copy on another disk of such a server is still set aside when that joins.

**Test.** `placement` `TestAnAcceptanceAfterARestoreSetsAsideOnlyCopiesThatExist`.
The tester's script expected some server to be named. None is now, so it was changed to fail on any wrong name, which the old code still does.

**Cost.** A field in the log's format 5.
