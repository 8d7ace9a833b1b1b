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

**What remains.** A probe does excuse other addresses, or one reader would stop every host's tools. So an outdated client that has never owned the volume, and returns at a new address while a proxy still answers for it, is not known again. [On a shared volume](moved-client-on-a-shared-volume.md) nothing excuses them.
`TestAnUntaggedClientThatMovesBehindAProxyIsKnownAgain` shows that, and was then expected to fail. A later fix made it pass.
Letting no probe excuse anybody was built, and closed that test. But while one host kept a viewer open, a tool on another host got `EPERM` on its second run, though each run had ended in order. So it was dropped.

**Three prices that orderly tools pay.** Each was looked at again, by reading, to see whether it could be removed. None can, since a client with an old cache sends the same bytes.

| the tool is refused | and so must be |
| --- | --- |
| While a connection from its address, which was open during another's write, stays open | That connection's own client, which reconnects before it closes, or while a proxy answers for it |
| After it lost a race to write, got `EPERM` and sent `DISC` | A client that disconnects after an error only to repeat the write |
| After a restore, once one connection from its address has written | A client at that address that opened the volume after the backup, and lost its connection |
