# A deputy passed for a second disk during a refill

**Found by** the model that built the table of duties, by reading. It left a failing test.

**How it showed.** A dropped copy returns on an empty disk, and is refilled. Its unit keeps its deputy meanwhile. The loss of the primary's disk would lose every write, yet none has an approval, or counts as on one disk.

**Cause.** A primary dismissed a deputy whose log no copy could take only after `node disk-lost`. An empty disk, an old one and an unreadable log make it just as useless.

**Fix.** The primary dismisses its deputy on the answer that makes it decide on a refill, which covers all three. The log is closed, and still repairs blocks.

| option | why not |
| --- | --- |
| End the term in the entry in which the server joins on another disk. | The primary may have died just before, and the right disk may yet return. It also misses a copy that is only too old for the log. |
| Keep the deputy, and only count the writes. | They would still have no approval. |
| Hold the refill until the dismissal has committed. | That saves only the writes of one commit's time from going uncounted, and delays the second copy while there is no leader. |

**Cost.** One more entry for each such unit. Writes during that refill are no longer logged, so rot on the only copy cannot be repaired from a log.

**Test.** `TestWritesCountAsOnOneDiskWhileAnEmptyCopyIsRefilled`, and the transcript `return`.
