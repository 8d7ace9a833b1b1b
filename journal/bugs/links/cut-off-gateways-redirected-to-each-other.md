# Gateways that were cut off sent initiators to each other

**Found by** a tester (a model), from reading, and shown on real processes.

**How it showed.** Two of three gateways lost the storage network. About half of the initiators went back and forth between them, though the third served.

**Cause.** Each chose a portal by a hash of the initiator's identity, from a view that the cut had frozen.

**Fix.** Each login draws a portal at random. Taking them in turn was rejected: two gateways' turns can stay in step, and keep one initiator between them.

**Test.** `TestGatewaysThatAreCutOffKeepNoInitiatorBetweenThem`, and the tester's script. It costs nothing.
