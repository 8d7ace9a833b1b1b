# A given-up write landed on the same client's later one, by three ways in

**Found by** an independent tester (a model), on real processes. On a shared volume, a client gave a write up at a paused gateway and wrote the block again elsewhere. The old write landed last.

| the client moved | why nothing ordered its writes |
| --- | --- |
| With its tag, to another certificate | The log compared whole identities, `NAME/TAG`. |
| As one process, to a second `attach` socket that it had open already | Sockets were asked only in handshakes, and a shared volume's socket did not name its processes. |
| With no tag, from a socket to a port with the same credential | The socket was asked and found silent, but the gateway fenced only a writer that `MayReturnAs` the new one. |

Reading for the kind gave three more, which the simulation then showed: a process that moves between sockets with *different* credentials (the set-up that the manual advises), a port's client that joins a socket which a bystander keeps open, and an iSCSI login under another certificate.

## Cause

Five places each had their own idea of the same client: `replaces`, `beginSharing`, `toSettle`, the log's check of `Register.Fence`, and the gateway's `settleEarlier`.

## Fix

`placement/same_client.go` has one rule, from level 8: **two writers are one client if they share a name.** A connection with a tag has that name alone. Any other has its identity and, on a socket, its process.
All the log's steps ask it, and the gateway fences whichever silent writer the log has named.

A socket lists its processes in each registration, as hashes of the host's boot and the process. A process that is connected to two sockets has no handshake between its writes, so each write asks the other socket first (`gateway/twins.go`).

| option for a process on two sockets | result |
| --- | --- |
| Make the process an implicit tag, so that its first write replaces its other connections | Not built. A process that writes through both in turn would get `EPERM`, and that follows the manual today. The tester's script does so in its set-up. |
| Let only one `attach` of a credential take clients with no tag | Not built. It breaks the same programs, and leaves the loss under two credentials. |
| Take all the sockets of one host for one client, which needs no list | Not built. Containers with an `attach` each would wait for, and fence, each other. |
| Ask only when the process changes sockets, as with a baton | Not built. It would cost nothing while one connection is idle. But the holder does not ask, so a write that is still unread before a goodbye on the other socket could land after the holder's later one. |
| Ask before each write | Chosen. Writes that wait together share one question. |

## What failed

- The first draft kept the list in the roster's visit. A late copy of an earlier incarnation's registration replaces that, so the list is in the arrival, which is kept for each incarnation, and has a number against late copies.
- Asking before each write exposed two needless fences, each of which closed a sound connection. A registration that kept its generation counted as having gone on beside a look, so the look's first write fenced it (`TestAProcessWritesOnTwoSocketsAtOnce`).
  And a write that failed because its connection was overtaken counted as one that may still land (`TestTwoAttachesWithOneTokenStoreEveryWriteThatTheyAcknowledge`).

## Tests

Those of `same_client_test.go` in the simulation and in `placement`, and `TestALoginFencesTheSessionThatItGaveUpUnderAnotherCertificate`. They cover a socket, a port, a gateway, iSCSI, a restart of `attach`, a restore of the managers, and a socket that is cut off together with its unit.

## Cost

- Hosts that use one tag on a shared volume at once now replace each other.
- While a process is connected to two sockets of one volume, each of its writes waits for a log entry and the other's heartbeat, which comes every 400 ms. Other processes wait for nothing.
- Every write on a shared volume's socket takes its writer's lock once more, and a registration carries 8 bytes for each process. Neither was timed.
- A turn in the log beside 4,000 tagged writers took 2.6 to 3.2 ms, and 2.5 to 3.1 before: three runs each, alternately, on a busy machine.

## What is left

A client with no tag that comes through a relay or over TCP shows no process, so its late write looks like a second program's (`TestAWriteThatARelayHeldOnAnAttachThatAnswersUndoesNoneOfATwins`). That test sends the very bytes that a sound program does which writes on both sockets in turn, so no rule can refuse one and serve the other.
