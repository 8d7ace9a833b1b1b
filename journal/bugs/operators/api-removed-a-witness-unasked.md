# The API removed a last witness unasked

**Found by** a developer (a model), by reading.

**How it showed.** `node remove` asks before it removes a gateway that has clients, or that may be the last to know of a unit's writes. The API's `remove` did both at once.

**Cause.** The check was in the command line.

**Fix.** The leader makes the same check, and refuses without `force`. The command line gives that once the operator has agreed, so a risk that arises after its own look is refused too.

**Test.** `sim` `TestTheAPIRemovesAGatewayThatMayBeTheLastWitnessOnlyByForce`. Older tests that remove such a gateway on purpose now give `force`.

**Cost.** A program that removes such gateways must add `"force": true`.
