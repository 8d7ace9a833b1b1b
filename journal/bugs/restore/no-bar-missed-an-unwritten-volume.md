# After a restore, `release --no-bar` did nothing on an unwritten volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** The command said that there was nothing to release. Once a first tag had written, every other was read-only.

**Cause.** The restore's doubt keeps nobody out until a write, so the volume did not show it, and the command sent nothing.

**Fix.** A volume shows `unlisted_clients`, and the command goes by that too.

**Test.** `TestAReleaseWithNoBarEndsTheDoubtAboutAnUnwrittenVolume`.

**Cost.** One more field in the API.
