# A drain can move an only copy while its partner is catching up

**Found by** the check from outside.

This is no bug, though we first took it for one. `last-copy-move-loses-targets`, in the check from outside, failed once on a busy machine. A unit's second copy lost its disk while the first was being drained.
The move ended before the refill, so the unit had left its server and was still on one copy. The old server kept a spare, as the manual promises, and nothing was lost until the scenario erased both.

**What failed.** We made an only copy wait until its partner had caught up. An independent tester (a model) then put the partner behind a 1 MiB/s port. The drain waited for minutes with the data on one disk,
where it had been on two within 2 s. That is worse, so we undid it.

The scenario was wrong to demand two current copies at that moment. If it finds one, the partner must be a server that lost its disk. It then erases the only copy, and demands every block back from the partner or from the old server's copy, which `status` must offer: as a spare, or as set aside if the partner's loss came just after the move.
In 1 run of 64 the scenario could not be played at all: its pause of the source let the new copy go on alone, and it then wiped that one. The unit rightly waited. It now takes the source's copy back, and reads every block.
An independent tester (a model) found the first replacement too loose. It would have allowed only `use-aside`, but a spare is taken with `accept-loss`. On a second tester's advice the scenario runs just the command that is offered.

**Cost.** None, as the product is unchanged.
