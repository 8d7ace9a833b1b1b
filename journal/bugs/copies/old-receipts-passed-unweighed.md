# A receipt that was 32 terms old passed unweighed

**Found by** reading, and then shown on the replica core. A receipt is held against the head that the next term inherited. A copy kept 32 terms, so after that a lost write went unnoticed.

| rule | outcome |
| --- | --- |
| Stop the unit for a receipt older than the 32 | Rejected. A gateway keeps its receipt for a unit that it read once. Thirty-two failovers later, its next read would stop a healthy unit. |
| Keep every term | The list has no bound, and is stored whole with each term's first write. |
| Drop only the terms that can hide no loss, and stop past 1,024 of the others | Chosen. |

If one process took both the last write of a term and the first of the next, nothing was lost in between. Such a term is marked, and leaves a list of 32 first.
What stays is mostly restarts of all the copies. The list grows for those, by about 12 bytes each on disk.

**Cost.** A gateway or `attach` that runs through 1,024 such restarts without touching the unit stops it with its next request, until `accept-loss`.

**The trash.** A gateway that had no room for a server's receipt for a deleted volume dropped it, and answered that it had kept it. It now refuses, so the server turns to another gateway.

**Tests.** `TestAReceiptIsWeighedAfterAnyNumberOfTerms`, `TestTermsDropOnlyWhatHidesNoLoss` and `TestAFullTrashRefusesAReceipt`.
