# A manager forgot at a restart the writes that only it had heard of

**Found by** an independent tester (a model), on real processes, against the argument that [the log's lag](log-fell-behind-the-writes.md) cannot be bounded.

**How it showed.** With no leader, one manager heard of a write for 8 s. Everything was stopped in order, and both copies were put back. Old data was served. If that manager ran on, the unit waited.

**Cause.** Floors that the log lacked were kept only in memory, and only the next leader's counted.

**Fix.** While a manager is not healthy, as with no leader, it saves them in the file `floors`. A new leader asks every manager in reach for theirs before it admits a server. The file goes once the log has them.

**Test.** `sim` `TestAManagerWithNoLeaderRemembersFloorsAcrossARestart`.

**Cost.** Up to five small files a second on each manager, only while the log does not work. While a manager is away, no server restarts in a new leader's first 0.5 s. No write waits. Not measured.

**What failed.** The first version asked at the first join, under a `sync.Once`. A second join then waited on a mutex, which stops the simulation's clock.

**What remains.** A manager whose disk hangs saves nothing, nor does one whose log is slow but works. One that returns after a leader has begun [is asked later](returning-managers-floors-were-not-asked-for.md).
