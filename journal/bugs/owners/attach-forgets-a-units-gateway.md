# An attach kept dropping the only gateway for a unit

An independent tester (a model) found it on real processes. A partition left two servers and one of 20 gateways on the far side, and a client used a unit of each side.
The far unit was served for a moment, gave `EIO` after 15 s, and so on.

## Cause

An attach remembered which gateways gave a unit back, and never which one served it. Every gateway gave one of the two units back, so it went round them for ever.

## Fix

A gateway that serves a piece which another gave back becomes that unit's keeper (`gateway/keepers.go`). The unit's pieces go straight to it, until it gives one back or another serves one.
Pieces of other units try the keepers as soon as they are given back, so a side of a partition costs one lap, and not one for each unit. A fenced gateway's handovers do the same.

`TestAnAttachKeepsTheGatewaysOfBothSidesOfAPartition` fails without the fix. The tester's script passes.

## Cost

An attach may use more than two gateways, and goes on using a keeper after the partition has healed. It forgets one that it has not used for a minute. Speed was not measured.
