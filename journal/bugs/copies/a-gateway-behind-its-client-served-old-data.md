# A gateway that was behind its client served the data that had been replaced

**Found by** two independent testers (models), from reading the code, and shown on real processes.

**How it showed.** A partition left one gateway with a unit's copies, away from the managers, and an operator ran `volume rollback`, `node accept-loss` or `node use-aside`.
An `attach` that started afterwards, and reached both sides, came to use that gateway. It read the old data. Its writes were acknowledged, and gone once the cut healed.

**Cause.** Each piece says which replacement its connection was opened after. A gateway refused a connection that was older than its own record, and did not look for one that was newer.
It stamped such a piece with its own old record, so the copies, which were as far behind, found nothing wrong.

**Fix.** `routes.route` serves a connection only if the two agree. It gives a newer one's pieces back, so `attach` tries other gateways, and gives `EIO` at the deadline if none will do. No message changes, so an old `attach` is protected too.

| option | what became of it |
| --- | --- |
| Check as a forwarded piece is admitted, against the volume's record | A trial passed the scripts. But a gateway can learn of a replacement from a unit's servers before the managers tell it, and would then refuse what it can rightly serve. |
| Stamp the piece with the client's epoch, and let the copies refuse | Not built. Accepting one unit's copy changes no other unit's epoch, so those would refuse for good. |
| **Check where the piece is routed** | Chosen. Both halves of the rule are in one place. |

**Tests.** `TestAGatewayThatMissedARollbackServesNoLaterClient` and `TestAGatewayThatMissedAnAcceptedLossServesNoLaterClient`, in `sim/snapshots`. Without the fix, the read is served in both. The testers' three scripts fail before it, and pass with it.

**Cost.** One comparison for each piece. A gateway that is behind refuses all the volume's units to later clients, even those whose data was not replaced.
