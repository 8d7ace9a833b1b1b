# Writes that had lost their session held up a gateway's other units

**Found by** a developer (a model), in the simulation, while writing a test for [a full secondary](../copies/full-secondary-blocked-the-connection.md) under a hung log. It was not tried on real processes.

**How it showed.** The log hung, and a secondary filled with 8 MiB of writes under way for each of 20 units. A write to a unit that took no part waited 26 s.

**Cause.** The secondary refused those changes and closed their sessions, as it should. But the primary kept the writes unanswered. It refuses them when its follower stalls, and any answer from that server,
for any unit, counts as progress. So they filled the primary's memory for that gateway, and it read nothing more from it.

**Fix.** A write that waits while its primary is out of step with a follower counts as a parked request does, and is refused after `stall-after`. A refusal is always safe: the write keeps its place, and its gateway sends it again.

**Test.** `TestAFullSecondaryStopsNoOtherUnitWhileTheLogHangs` fails without the fix.

**Cost.** Such a write's data is sent again, about once a second, until the log decides. That was not measured.

**What failed.** Counting whenever the primary did not serve also made a deposed primary refuse earlier, which changed the transcript `deposed-primary`.
