# A late ping cost a unit its deputy

**Found by** a model, in [a lab of 390,000 units](../../design/relief-at-size.md#the-second-look) on five cores.

**How it showed.** Up to 5% of a paused server's units went on with no deputy, though the logs had room. Their writes went to one disk, and they waited for their primary once that died.

**Cause.** A scratch build logged each deputy that the leader took out of a request. One run had 78 such requests that could not ask again, 41 of them with 256 units, and three things had come together.

1. A unit [asks again](units-went-on-with-no-deputy.md) for a late deputy only in the first 400 ms of its *pair's* requests. A pair with thousands of units asks for seconds, so all but the first had one try.
2. Idle units have two minutes instead, unless a command has woken their volume. A volume's creation does that, and so does its first write.
3. That one try allowed 80 ms, which included the leader's own delays. The ping was sent only once the leader had its state's lock, which a plan held for up to 700 ms. In 17 of the requests the deputy had been silent for under 10 ms.

**Fix.** Each unit has 400 ms of its own. On its last try the leader waits until the deputy has been silent for 320 ms, counting earlier pings. And [no plan holds that lock](../../design/the-leaders-shadow.md).

In that lab, on four cores, 7,634 of 108,000 dropped units went on with no deputy before, and none of 90,000 after. That is one run each.
A leader that is starved can still count its own delay against a deputy: four requests ran out their 320 ms in the later run, though no decision shows a unit that went on without one.

**Cost.** If a deputy dies during an absence, and no other server can be one, a unit that a client then first comes to may wait 400 ms in place of 80. That ends once its server has found the deputy gone.

**Not taken:** naming a late deputy with no answer. If it is dead, the client waits for a second round of probers, and the unit ends on one disk all the same.

**Tests:** `TestADropThatCannotAskAgainGivesUpOnlyADeputyThatStaysSilent` and `TestAUnitThatIsAwaitedLateInAnAbsenceHasItsOwnPatience`.
A story of 2,400 units passed without the fix: all asked within the first round of probers, whose time covers the ping.
