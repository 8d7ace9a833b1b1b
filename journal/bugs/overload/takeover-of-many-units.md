# A write waited for the takeover of all of a server's units

Found by a developer (a model), by measuring. [An earlier run](../../design/many-units.md) took 29 s to take over 400,000 units on two servers.

We repeated it once on real processes, on a busy machine, with a block in every unit. After one server was killed, a batch of 16 writes to random units waited 30.7 s,
and only 80 writes were served in 45 s. None failed. The survivor had by then stopped reporting, and 398,419 units were on one copy.

## Cause

The survivor asked for all the units in one request, whether or not anybody waited for them, and a client's unit did not go ahead. In simulation a write was answered only once all 16,000 were.

## Fix

A unit that a client waits for asks at once. At most 256 idle ones for each dead partner are on their way to the log, and one of those that wait goes ahead when a request or a gateway's hint reaches it.

A profile then showed a second cause: each hint had the survivor visit all its units again, and the visits piled up until it stopped reporting. Now none begins while one runs, or once the partner is `down`.

## Test

`TestAWriteDoesNotWaitForTheTakeoverOfOtherUnits`. Work takes no virtual time, so it narrows the managers' ports instead. Before the fix a write waited 1.8 to 8.7 s among 8,000 units, and now under 0.5 s.

On real processes, two servers had 400,000 empty units, on 3 cores shared with other tests, on a machine with a load of about 100. One server was killed while a client wrote batches of 16 blocks. Each build ran once.

| | writes in 45 s | longest batch | errors |
| --- | --- | --- | --- |
| Before | 32 | 120 s | 5 |
| Clients' units first | 896 | 14 s | 0 |
| And one visit | 1,120 | 7 s | 0 |

## Cost

A pair with more than 256 idle units takes several commits and decisions to go on alone, so `status` counts them as on one copy later. In none of the runs above were all approved within 150 s.
