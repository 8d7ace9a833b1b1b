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

What makes a copy current has not changed. The model lets a seal come at any time after the last chunk, and a learner be let go at any time.
