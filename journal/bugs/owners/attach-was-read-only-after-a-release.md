# `attach` stayed read-only after a release

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client behind `attach` hung, and the operator released the volume. Every new client of that `attach` could only read, until the old one wrote or closed. The last release does the same.

**Cause.** `attach` refused a second client by itself while one that had written was connected. It hears of a release only when that one's write is refused.

**Fix.** It asks the log, and names the client that is in the way. The log refuses for as long as that one is the owner, even if it was fenced on suspicion.

**Test.** `sim` `TestAReleasedClientThatStaysConnectedKeepsNobodyOut`. The tester's script passes, with guests and with plain clients.

**Cost.** Such a refusal takes an entry in the log, as it does on a gateway. One field in a registration. Speed was not measured.
