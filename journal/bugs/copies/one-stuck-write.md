# One stuck write stopped its unit

**Found by** an independent tester (a model), by reading.

**How it showed.** On real processes, one large write stuck in a copy's disk for 60 s while that disk did another unit's work. The unit stood still for all of that time, and no copy was dropped.

**Cause.** A staged write holds back only its own unit. But the primary, the watchdog and the hang detector all took any unit's progress for a sign that the copy was only waiting its turn.

**Fix.** The store says how far a staged write has been *overtaken*: how much later the last durable batch began. A queue, however long, overtakes nothing.
A secondary says so in its answer to a confirmation, and its server's other work then no longer counts for it.
Only that unit loses a copy. Overtaken writes that end lengthen the patience, as other pauses do.

**What failed.** At first an overtaken write on either copy had requests refused after 1 to 3 s, as a stopped disk does. Where large writes took 6 s on one disk and 2 s on the other, that gave `EIO`,
since a refusal uses up a request's deadline. `TestLargeWritesThatAreLateOnEveryDiskCostNoCopy` guards against that.

**Test.** `TestACopyWithOneStuckWriteIsDroppedThoughItsDiskDoesOtherWork`. On real processes the write now takes 3.4 s if it sticks on the secondary.

**Cost.** One more value in the reply to a confirmation, and a confirmation every 0.3 s while a change is late. A copy whose large write is suddenly passed for over 3 s is dropped, and resynced.

**On the primary** such a write went on holding up its unit's writes for as long as it stuck.
A fix was tried: the primary refused requests once it was out of patience with its own write and its secondary had stored everything. The secondary then took over, after 5.1 s.
But where it could not, [the whole unit failed](stuck-primary-refused-everything.md), so that was taken out.
Now the primary refuses nothing. It tells its secondary how long it has waited, and that one asks the log, if the wait is beyond its own patience too (`replica/stuck.go`).
The write takes 5 s, not 30 (`TestAPrimaryWithOneStuckWriteGivesWay`). A wait of 3 s, as for a secondary, was tried first. The test in which the secondary dies at 4 s
then lost its only current copy. Any wait has such a moment, but this primary still serves reads, so the longer one stayed.

**Not covered.** A stuck write also holds back other units' barriers, which open sessions;
one attempt to show a stall from that did not.
