# A second gateway of one name hid the first one's clients

**Found by** an independent tester (a model), on real processes.

**How it showed.** Both served, the managers asked only one about clients, and an unforced deletion destroyed a volume under a client of the other.

**Cause.** A gateway did not retire when another process joined in its name, as a server does.

**Fix.** It [retires](removed-gateway-served-on.md), as a removed one does.

**Test.** `sim` `TestAGatewayStopsServingWhenAnotherJoinsInItsName`.

**Cost.** None.

**What remains.** While the earlier process reaches no manager, it looks like one that has ended. Its clients are not counted then.
