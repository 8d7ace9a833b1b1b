# Slow flushes passed for a stopped disk

**Found by** an independent tester (a model), on real processes.

**How it showed.** Both disks took 3 s for each flush. Writes that only waited got `EIO`, in 8 runs of 8 through `attach`.

## Causes

We logged every refusal, in a lab and in the simulation.

1. A server counted only whole batches as work. A batch can wait for the journal to grow and for a checkpoint's syncs, and each sync is several flushes. So a disk that finished something every 3 s "stood still" for 12 to 15 s.
2. When a standstill ends, the primary takes the request, and says nothing until the next one. A gateway counts that wait as a queue. An `attach` did not, once it had been refused, and so gave up just before the news came.

## Fix

The syncs of checkpoints and of the journal's growth count as the disk's progress, at a primary and in a follower's word (`Store.UpkeepSyncs`). They run out if no batch ends, so a journal that hangs is still found.
An `attach` takes a piece for queued if, after a standstill, its gateway keeps it for longer than a turn.

**Test.** `TestWritesOutwaitFlushesOfSeconds` failed in five of its six cases before. The tester's script, with half of its clients on `attach`, passed 5 runs of 5 with the first change alone.

**Cost.** A journal that hangs during a checkpoint is found later, by that checkpoint's remaining syncs. Not timed.

## Still open

With syncs of up to 12 s, one write still got `EIO` in 6 runs of 20. We traced one: the primary stood still for 8 s and was replaced, and its successor's first sync took 7 s more.
Nothing had finished for a whole deadline, so a gateway cannot tell that from [one stuck primary after another](new-primary-failed-waiting-writes.md). The test excuses failures with those syncs, or after a change of epoch.

On a later build and busy cores, the tester's script failed 2 runs of 4. In both, a server was marked `down` for 3 to 4 s and its units failed over. We did not trace why it fell silent, or those errors.

## What failed

- With syncs of 3 and 5 s the simulation passed unmended: its sync is one wait, and not several flushes.
- Counting checkpoints, but not the journal's growth inside a batch, still failed 1 lab of 4.
- Counting all of an `attach`'s turns at a gateway as a queue made its errors late: `TestThousandsOfRequestsWithNoRouteFailAtTheDeadline` saw 16 s.
