# A draining gateway refused an attach that reached no other

An independent tester (a model) found it on real processes. A workstation was cut from all gateways but one, and got `EIO` when that one was drained.

The gateway turned it away because the log listed other gateways. Now it serves a piece that insists, which an attach does only when it has no better gateway.
The drain waits for that workstation, as it does for a plain client. A draining gateway that hears the leader says so when it refuses, so that pieces wait there between other gateways' turns.

`TestADrainingGatewayServesAnAttachThatReachesNoOther` fails without the fix, and also checks that the attach leaves once it can. The tester's script passes.

The cost is that such a workstation may send each piece twice, first without insisting. That was not measured.
