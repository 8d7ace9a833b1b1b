# `recover` said nothing of archives

**Found by** a trial administrator (a model).

**How it showed.** It exited with 0 while an archive could not be read for its absent servers. The runbook's next step was to replace their disks.

**Cause.** It counted only units.

**Fix.** It lists the archives that have too few shards without the absent servers, and fails while there are any.

**Tests.** `TestRecoverNamesAnArchiveThatNeedsTheAbsentServers`.
