# Writers outran a drain or a resync for ever

**Found by** the project's own simulation, once, and then an independent tester (a model), on real processes.

**How it showed.** A drain to a server with a port of 15 MiB/s had not ended after 60 s of writes at 40 MiB/s. Nor had a resync of 12 MiB over 512 KiB/s after 100 s.

**Cause.** There were four, each found once the one before was mended.

1. Nothing slowed the writers of a move. Even writes that only just filled the link were enough, since the move gave way to them.
2. A resync's pieces queued behind 4 MiB of forwarded writes. Its share was steered once for each round trip, which took 8 s, and in the simulation it got about 32 KiB/s.
3. Writers were let go when the learner answered no write for a second. On that link each write took two.
4. After the seal the learner had less patience than a secondary, while that backlog was still on its way. It was dropped, and all was sent again.

**Fix.** A move becomes urgent, like a resync, once its backlog overflows or its target has had four times as many forwarded bytes as copied ones for 3 s. Where a round trip takes over a second, an urgent copy may have as much in flight as the forwarded writes.
A learner is not stuck while pieces reach it, nor for a pause of a length that it has come back from. A sealed one gets a secondary's patience, and is not suspect while its backlog arrives.
While a long backlog drains, writers may add half of what leaves it. Backlogs of many units to one server count together.

**Test.** `TestADrainEndsThoughWritersOutrunItsTarget` and `TestAResyncEndsBehindACrawlingLink`. On real processes the drain ended after 17 s and the resync after 72 s, one run each.

**Cost.** The drain's writer slowed from 40 to 22 MiB/s. Behind 512 KiB/s, a simulated write of 1 MiB waited for up to 10 s. An urgent move no longer gives way to rebuilds. The benchmarks of moves were not run again.

**Wrong guesses.** A move first became urgent when its backlog stayed over 4 MiB. But a move that gives way stops advancing just where the forwarded writes fill the link, here with 1.5 MiB of backlog. Then urgency was looked at once for each chunk, and the chunk under way took a minute.

The [resync that ran for three minutes](../../design/rebuild-pace.md#a-resync-that-was-still-running-after-three-minutes) had sent 206 MiB, which fits the third and fourth causes. That run cannot be repeated, so this is not proved.

At first the larger window applied on every link. That doubled the longest wait of a throttled writer, from at most 330 ms to at most 630, and made
`TestThrottledWritersDoNotWaitForALearnerThatHasGone` fail 3 runs in 60. I blamed the writers' credit first, and raising it changed nothing. With the window only on slow links, the longest wait in 96 runs was 330 ms.
