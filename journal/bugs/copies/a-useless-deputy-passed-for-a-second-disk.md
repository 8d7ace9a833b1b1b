# A deputy passed for a second disk during a refill

**Found by** the model that built the table of duties, by reading. It left a failing test.

**How it showed.** A dropped copy returns on an empty disk, and is refilled. Its unit keeps its deputy meanwhile. The loss of the primary's disk would lose every write, yet none has an approval, or counts as on one disk.

**Cause.** Only `node disk-lost` told the log that no copy could take a deputy's log. An empty disk, an old one and an unreadable log have the same effect.

**Fix.** A primary that has decided on a refill first asks for the approval to write on one disk, which covers all three. The record marks the deputy as one that only repairs, and the writes are counted. The deputy goes on logging.

| option | why not |
| --- | --- |
| Dismiss the deputy, as after `disk-lost`. | Built first, and it looked like the honest fix. But the log is a real second disk against rot: without it, `TestADeputysLogRepairsBlocksWhileTheirChunkIsWritten` lost 8 blocks. |
| Begin the refill at once, beside the request. | The session that had seen a new epoch was begun again just as it ended. A refill under heavy writes took 10.3 s, against 7.9 s with no deputy, and `TestResyncEndsThoughWritersOutrunTheLink` failed. |
| Mark the deputy in the entry in which the server joins on another disk. | An old disk may still take the log, and that entry misses a log which cannot be read. |
| Only count the writes. | They would still have no approval. |

**Cost.** One more entry and one more question to the copy, before each such refill.

**Also seen.** With three copies, two of the four cases of `TestSurvivorsWithUnequalHeadsBothStay` end in such a refill. It was silent before, and now has its approval.

**Test.** `TestWritesCountAsOnOneDiskWhileAnEmptyCopyIsRefilled`, and the transcript `return`.
