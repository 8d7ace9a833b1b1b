# Two clients with no tags were taken for one

**Found by** an independent tester (a model), with two stock QEMUs on one host. The manual then listed it as a limit.

**How it showed.** The owner's gateway was killed. The second QEMU got the volume, wrote and left. The first returned and wrote from its old cache, over the second's flushed data. During a cut both wrote at once. A barred client wrote again from a new address.

**Cause.** An address or a certificate was taken to name one client. A return and a second program's arrival send the same bytes, so no probe can tell them apart.

**Fix.** The log treats both as the worse case. A plain client with no tag is marked `Untagged`, and no other connection is taken for its return.

- It never takes an owner's place, or fences one.
- Its write outdates the other connections of its identity, and takes the place of none. That holds on a shared volume's list, and for the clients that a restore does not know.
- A bar on an address, or an outdated connection of one that is lost or silent, shuts out every client that has only an address.

An upgrade marks the untagged clients that an earlier release had listed.

**Test.** `sim` `TestNoUntaggedClientIsTakenForTheOwner` and the others in its file, `e2e` `TestAnUntaggedOwnerThatLostItsGatewayNeedsAnOperator`, and `guest-twins-without-tags` in `outside`, which was an excused limit. The four scripts that showed it on real processes now pass.
Test clients that reconnect now give a tag made from their address, so they share identities just as they did.

**Cost.** An untagged owner that loses its connection needs `volume release --no-bar`, and so does fio after each run with no tag. An untagged connection that stays open while another writes keeps its address from writing again until it disconnects.
One more field in the log and on the wire. Speed was not measured.

**What was considered.** Letting the newcomer in and refusing the owner's return still has both write during a cut. Letting a connection that answers a probe excuse its own address is unsafe, since a proxy answers for a client that has gone.

**What remains.** A probe does excuse other addresses, or one reader would stop every host's tools. So an outdated client that has never owned the volume, and returns at a new address while a proxy still answers for it, is not known again. Neither is one on a shared volume whose old connection is not known to be lost.
`TestAnUntaggedClientThatMovesBehindAProxyIsKnownAgain` shows the first, and is expected to fail.
