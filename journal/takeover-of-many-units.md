# A write waits for the takeover of all of a server's units

Still open. [An earlier run](many-units.md) took 29 s to take over 400,000 units on two servers.

We repeated it once on real processes, on a busy machine, with a block in every unit. After one server was killed, a batch of 16 writes to random units waited 30.7 s,
and only 80 writes were served in 45 s. None failed. The survivor had by then stopped reporting, and 398,419 units were on one copy.

## Cause

The survivor is approved for all the units, whether or not anybody waits for them, and a client's unit does not go ahead. In simulation a write was answered only once all 16,000 were.

## Test

`TestAWriteDoesNotWaitForTheTakeoverOfOtherUnits`, which is expected to fail. Work takes no virtual time, so it narrows the managers' ports instead. A write then waits 0.06 s among 100 units,
and 1.8 to 8.7 s among 8,000. That shows what the write waits for, and not how long a real one takes. No fix was tried.
