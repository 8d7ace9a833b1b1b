# A restore without a unit's primary deleted its deputy's log

**Found by** a design review and an independent tester (both models).

**How it showed.** One copy was away while a deputy logged. The primary and the managers lost their disks. `finish-restore --gone` said that it loses what only that server has, but the deputy deleted its log at once, and `accept-loss` served old data.

**Cause.** The restore kept a deputy only for a unit that it could serve. A deputy deleted every log that no record named.

**Fix.** A unit that the restore calls lost keeps its deputy too, so its stale copy applies the log before an operator can accept it. [Closed logs](../../design/closed-logs.md#after-a-restore) says why that is no relief.
The primary of such a unit only fills the place, and with three servers it is the deputy itself. The state's check now allows that.

**Test:** `TestARestoreWithoutThePrimaryKeepsWhatItsDeputyLogged`.
