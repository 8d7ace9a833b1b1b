# Overload through attach fed itself

**Found by** an independent tester (a model), on real processes.

**How it showed.** 50 workstations each kept 64 MiB of writes in flight, to servers with ports of 20 MiB/s. In 45 s they sent the gateways 10,651 pieces and had 742 served, and a gateway passed 2.5 GiB.

**Cause.** A gateway [took all that it was sent](gateway-memory-and-workstations.md). And `attach` sent every piece again through another gateway when its own was some milliseconds late, while the first went on with them.

**Fix.** The gateway's memory for workstations is bounded, so most of the queue stays in `attach`, where cancelling a piece ends it. A gateway that stops reading says so.
`attach` then leaves its pieces there until that gateway has been silent for 1 s, or the connection ends.

**Test.** `TestWorkstationsShareAGatewaysMemory`, `TestPiecesStayWithAGatewayThatIsFull`. On real processes the same load had 3,565 writes served in 70 s for 4,638 sent, with no error, in 279 MiB a gateway. We did not measure the two halves apart.

**Cost.** A cut from a gateway that was full in the last 10 s stalls the pieces that it has for 1 s longer.

**Not built.** A message that cancels a forwarded piece. What a gateway does in vain is now bounded by its pool and the socket's buffers: 9% of the servers' writes were duplicates.
