# `attach` stayed at a lossy gateway

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of three gateways lost 65% of their packets to the cluster. After the sound one had paused for 0.2 s, requests of 4 MiB waited 15 to over 53 s at a lossy one.

**Cause.** `attach` left a gateway only if that was silent or gave a piece back. This one answered promptly, and kept the pieces since it was making progress.

**Fix.** A gateway's answers say whether most of its direct links to servers are unsound, or few are. When a request has waited a second for one gateway, `attach` asks it.
If it is lossy, `attach` asks up to three others, and moves its pieces to the first that is sound (`gateway/rescue.go`). If that one gives a piece back, it does not try again for 30 s.
An older gateway says neither, and an older `attach` does not ask, so this needs no level.

**Test.** `TestAttachLeavesALossyGatewayForASoundOne`, which always failed before. The tester's script passed 2 runs of 2.

**Cost.** One small call every 0.4 s while a piece is that slow. Moved pieces are sent twice.

## What failed

- We first went by a piece's age. But a piece that goes round gateways that are all cut off is old too. The questions then came on top of the lap, and `TestAnAttachFindsTheOneGatewayInAFleetThatCanServe` counted 22 gateways in a second.
- We then went by a piece's time at one gateway. But a slow gateway is sent a request in small pieces, one by one, and none need take a second. The test failed about one run in three. With the request's wait counted, it passed 23 of 23.
- On paper: have the lossy gateway give the pieces back. If the loss is at the server, every gateway would, and a large piece would never get through.

A fenced gateway's choice of helpers is unchanged. By reading it has the same weakness, which we have not staged.
