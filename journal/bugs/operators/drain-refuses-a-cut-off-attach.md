# A draining gateway refused an attach that reached no other

An independent tester (a model) found it on real processes. A workstation was cut from all gateways but one, and got `EIO` when that one was drained.

The gateway turned it away because the log listed other gateways. Now it serves a piece that insists, which an attach does only when it has no better gateway.
The drain waits for that workstation, as it does for a plain client. A draining gateway that hears the leader says so when it refuses, so that pieces wait there between other gateways' turns.

`TestADrainingGatewayServesAnAttachThatReachesNoOther` fails without the fix, and also checks that the attach leaves once it can. The tester's script passes.

## Beyond a partition

Another independent tester (a model) then put the draining gateway on the far side of a partition, with both copies. Every read gave `EIO`, since an attach insists only at a gateway that hears the leader, if it has one.
A gateway that hears no leader cannot know that another serves, so it now turns nobody away. `TestADrainingGatewayBeyondAPartitionServesAnAttach` fails without that, and the tester's script passes.

## Cost

A workstation that insists may send each piece twice, first without insisting. That was not measured.
