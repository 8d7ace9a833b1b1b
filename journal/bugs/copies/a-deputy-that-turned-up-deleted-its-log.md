# A deputy that turned up deleted its log

**Found by** an independent tester (a model), with a table of absent servers and old disks.

**The fault.** The managers miss a unit's last write, and the power fails. The primary returns on a reverted disk. Its deputy stays away, and `recover` gives it up. Old data is served, which is that command's stated risk.
But when the deputy returned, it deleted the only record of the write, and the unit served on. A returning partner stops the unit. ca46262b, with no deputy, loses that write too.

**The rule.** A log that a restarted primary may have gone on without is kept, and its end is shown to the unit's primary, which weighs it like a receipt. If writes are lacking, the unit stops. The log goes once the primary serves after weighing it.
The leader carries the end, and only for a server whose disk was declared lost after the log began. At first the deputy called the primary itself, so any server's credential could have stopped any unit.

| option | why not |
| --- | --- |
| Record the deputy as a quarantined copy | It has no copy. `use-aside` and repairs would meet an empty one, and a hole proves nothing. |
| Show every log that a start finds | A power cut just after a rejoin would stop the unit for a write that nobody had acknowledged. |
| Leave the end with the managers, as a floor | They keep only the highest head, so any later write hides it. |

**What is left.** As with a partner, the log's last write may have been under way, and the unit then stops for nothing until `accept-loss`. No command applies the kept log, since the unit has usually taken other writes by then. A deputy that was removed from the cluster shows nothing.

**Test.** `TestADeputyThatWasGivenUpShowsItsLogWhenItReturns`.
