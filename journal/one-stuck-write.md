# One stuck write stopped its unit

**Found by** an independent tester (a model), by reading.

**How it showed.** On real processes, one large write stuck in a copy's disk for 60 s while that disk did another unit's work. The unit stood still for all of that time, and no copy was dropped.

**Cause.** A staged write holds back only its own unit. But the primary, the watchdog and the hang detector all took any unit's progress for a sign that the copy was only waiting its turn.

**Fix.** The store says how far a staged write has been *overtaken*: how much later the last durable batch began. A queue, however long, overtakes nothing.
A secondary says so in its answer to a confirmation, and its server's other work then no longer counts for it. A primary refuses requests once it is out of patience with its own write
and its secondary has stored everything, so the secondary takes over. Only that unit loses a copy. Overtaken writes that end lengthen the patience, as other pauses do.

**What failed.** At first an overtaken write on either copy had requests refused after 1 to 3 s, as a stopped disk does. Where large writes took 6 s on one disk and 2 s on the other, that gave `EIO`,
since a refusal uses up a request's deadline. `TestLargeWritesThatAreLateOnEveryDiskCostNoCopy` guards against that.

**Test.** `TestACopyWithOneStuckWriteIsDroppedThoughItsDiskDoesOtherWork`. On real processes the write now takes 3.4 s if it sticks on the secondary, and 5.1 s on the primary.

**Cost.** One more value in the reply to a confirmation, and a confirmation every 0.3 s while a change is late. A copy whose large write is suddenly passed for over 3 s is dropped, and resynced.

**Not covered.** By the rules' arithmetic, a primary among disks with syncs of 0.3 s takes about 14 s to give way. A stuck write also holds back other units' barriers, which open sessions;
one attempt to show a stall from that did not.
