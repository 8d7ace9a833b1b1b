# A learner is sealed only once it keeps up

## The problem

A copy that was being filled could stop its unit's writers, in two ways. Before its seal, [writers wait](rebuild-pace.md#writers-wait-for-the-learner) so that the filling ends.
That wait adapted to the learner's longest silence, so on a lossy link it grew to its bound of 25 s. And the seal came as soon as every chunk had been *sent*.
From then on clients waited behind whatever writes the learner still owed, up to 32 MiB.

## The rule

**Nobody waits for a learner that does not keep time.** Every learner now trails, as only a third copy did.

- It is sealed when its lag, and its link's recent silences, are within 40 ms. That leeway grows by a quarter of the time that it has trailed, up to `stall-after`. So a slow disk counts in the end, at a good moment.
- After a silence of half of `stall-after` it holds no writer, and is let go if it is sealed. A silence is recalled for 16 times its length. A link that only has a queue is never silent for long.
- Writers that outrun a prompt learner are still slowed, but no write past a third of the deadline. A move's target must first have shown 2 MiB/s.
  The learner of an only copy may hold a write for 25 s, once its link has not stood still for 30 s.

What makes a copy current has not changed. The model lets a seal come at any time after the last chunk, and a learner be let go at any time.

## Results

These are simulated.

| the longest write | before, 8 runs | after, 30 runs |
| --- | --- | --- |
| A move to a server with 36% loss | 31 to 49 s, and once 2 | Under 1 s in 28, mostly about 10 ms; at worst 1.8 s |
| An only copy, whose stale one has 45% loss | 10 s or more in 7 | Under 1 s in 17; at worst 5.9 s |

## What it costs, and what failed

**Writers that outrun a sound learner are still slowed.** With no wait at all, a unit stays on one copy for as long as they write, [as it once did](../bugs/copies/writers-outran-a-copy.md).
The remaining waits in the second row that we traced were such: the lossy link was heard, and passed for a narrow one.
After a long silence a mended link waits up to 24 s more for its seal. A move to a target of under 2 MiB/s ends only when faster writers stop, since it would then set their pace.

- A target first became urgent as soon as its backlog overflowed. A crawling one then held writes for up to 2.4 s before it was measured.
- Once seals had no backlog, the first large write went on the main connection, and behind 512 KiB/s made the learner suspect. It is now excused while it is heard on the other.
- A write's bound of 5 s, in place of 25, did not cure the errors when one of two servers returns behind 1 MiB/s. We thought so after 60 clean runs. Most of its copies are current by then.
- That bound, applied to every learner, let writers with over 5 s of its port in flight outrun it for good. On a lab, with 32 MiB in flight and 3 MiB/s, a resync of 64 MiB
  had stopped gaining after 100 s. It had taken 51 s, and now takes 88, with waits of up to 21 and 14 s (one run each). It also let go of a learner that had just been sealed, in 1 simulated run of 42.
