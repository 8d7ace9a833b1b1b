# Hundreds of connections of one identity swamped the gateways

Two independent testers (models) opened 600 to 1,500 untagged connections to a shared volume, and wrote one block on each. Writes failed, gateways grew to gigabytes, and healthy ones were marked down.
At its first write each connection questioned every earlier one.

The fix for [late writes on shared volumes](../owners/late-writes-on-shared-volumes.md) deletes those questions. A first write is now one claim in the log, and a connection that has been replaced gets `EPERM` at once.
The test is `TestHundredsOfConnectionsOfOneIdentityAreAnsweredAtOnce`. The cost is that such clients need tags.
