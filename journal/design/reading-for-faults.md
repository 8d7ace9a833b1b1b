# What reading found that random faults had not

With the simulation, the chaos runs and the model all passing, the data path was read line by line against its own safety
arguments, the NBD specification, the Raft library's source and Linux's man pages. Each suspicion about lost or wrong
data was then written as a scripted story, to see it fail.

## Faults in the safety arguments

| fault | why the instruments missed it | fix |
| --- | --- | --- |
| A primary kept asking the log to count a sealed target that had since died or lost its disk. The move finished, and the only good copy was deleted. | It needs an idle unit. Under load the next write notices the dead target. | The target confirms its session before each request. A seal is good only in the epoch in which its session opened. |
| A move that spanned two approvals patched a chunk with only the second one's blocks. The copies then differed under equal versions. | It needs a resumed move that outlasts a rejoin and another failure. The seeds' units have two chunks. | A planned patch names the record of changes that it was planned from. |
| A client went from one gateway to a second and back. Its first connection was still open, so it rejoined the older generation, and a write held in the second gateway landed on top. | It needs a first connection whose close never arrives. | Every connection gets a generation, and raises its writer to it at its first write. |
| Two servers were started on each other's disks. Each deleted what the log did not give it. | No schedule swaps disks. | The disk records its server's name. |
| A second process joined in a server's name while the first still ran. The first went on acting on the name's records, and its peers stayed connected to it, so the unit never rejoined. | Every schedule ends a process before it starts the next. | The first retires, and a change of address ends a node's connections. |
| A log that had lost its end went unnoticed once it had passed the lost epoch again. | No schedule puts every manager back. | A joining server lists each unit's last epoch. |
| A late record could bring back a unit that had moved away, empty and trusted. | The window is a delta that is over 2 s late. Only a unit test shows it. | The server remembers the epoch at which it dropped the unit. |

The first story for the patch passed. The write that brings an approval is already on the primary's disk when the record
of changes begins, so its chunk is sent whole. It took a second write to reach the fault.

## Choices

**The seal.** A new message could have renewed a sealed session in each epoch. Comparing the copies again needs none, and
finds little to send. It is not enough alone: with the managers away the epoch does not move, and the story still needs
the confirmation.

**Generations.** Raising the writer at the handshake would let `nbdinfo` on a writer's host displace a newer writer that
has not written yet. Hence the first write.

**A rewound log.** A random name for each term's epochs would expose every rewind, but servers would have to sync a file
for each delta, at the moment of a failover. The check by unit costs nothing after the join. `docs/guarantees.md` says what
it misses.

**A store that will not open.** Exiting left the server out until an operator emptied its folder. Emptying it by itself
could destroy an only copy that a bad cable had merely made look damaged. So the files are renamed, and deleted only when
every unit is served without them.

## Against the specification

NBD demands TLS 1.2, and that a write to an extent reported as allocated never gives `ENOSPC`. The second matters: a file
system on a full volume could not have written its own journal in order to delete a file.

## A second reading, of the changes after `541eb71`

No lost or wrong data was found. The faults were hangs, stalls and needless errors.

| fault | shown by | fix |
| --- | --- | --- |
| Forwarded pieces skipped a flow's queue but counted towards its window. Two busy workstations that attach could keep a plain client of the same unit waiting for ever, with no error. | A unit test | They are counted apart. |
| A cut of over 15 s while the gateway [asked a client's TCP](late-writes.md) gave `EIO`. That reply queues behind the question, so it could never arrive before the proof. | A story | The question lasts as long as the connection. |
| That fix turned another needless error into a deadlock: a client that sends everything before it reads cannot acknowledge, and the gateway had stopped reading. | The independent check had seen the error | Writes wait in a backlog, and the connection is read on. |
| Each write waited 1 s behind a dead connection's question: 10 writes took 10 s. | A story | The second belongs to the one that is waited for, and is spent once. |
| Writes overtook a long zeroing every second, until it had used up its three questions and failed. | A story | Nobody overtakes a request that is getting on. |
| Three unanswered writes use up a connection's early bytes. Behind a long queue the fourth got `EIO`. | A story | It waits for their replies. |
| With no route, a zeroing without holes spent a deadline on each 64 MiB. | Reading | The first failure ends it. |
| After both copies were put back, their right disks were taken for old ones. | The independent check, then a story | One copy becomes the only one, and tells the log that its start served nothing. |
| Go listens with Multipath TCP where the kernel has it on. Such a listener refuses the options that shorten TCP's time-out. | Linux's source. The test machine has it off. | Plain TCP. |
| Those options went only to the last of a node's listeners. | A unit test | To all. |
| `debug.FreeOSMemory` cannot be preempted, and froze a process on one processor for 84 ms a GiB. | A measurement | Above 64 MiB, Go's own scavenger does it, with gaps of 2 ms. |
| A 5 ms wait inside `poll` kept a gateway's one processor. | Reading | It sleeps, then looks. |
| An asynchronous write that meets a signal ends with `EINTR`, which stopped the store. | Linux's source | It is repeated. |

| checked, and found sound | against |
| --- | --- |
| Held overwrites | Checkpoints, replay, trims, staged writes, freed slots, repairs, the checksum cache, a full disk and a failed write |
| The asynchronous journal | The request's layout, completion only after the sync, pinning, an eventfd that is never read, the systemd units |
| Reply bytes sent early | NBD frames a byte stream, and allows a structured reply to any command. QEMU and libnbd bear it, with and without TLS. The kernel's client waits for a whole header, going by its source; it was not run. |
| Flows | First in, first out; every piece ends at a stop |
| Gaps and floors | Raft's progress records, and heads across swaps and rejoins |
| The timerfd alarm | Edge-triggered polling loses no expiry |

## A third reading, of the changes after `b0dc396`

Two ways for a write to land late were found, and no lost write or stale read.

| fault | why the instruments missed it | fix |
| --- | --- | --- |
| `volume release` asks the servers of the current copies for the fence. It took any other copy to need a word from the managers before it could serve. But a copy is filled, counted and made primary on records that its partner passes on. One that had missed the fence then acknowledged the old owner's writes, until its own delta or a later writer came. | A delta nearly always arrives first, and no judge of random faults looks at what follows a release. | A seal carries the primary's newest fence. A server does not confirm a fence while a copy that it sealed earlier may yet be counted. |
| The direct connection now outlasts a cut. Cancelling a write aborted it only if its packets were already known to be lost, but `attach` leaves a gateway sooner than that, and so may a client. TCP then delivered the write at the heal, in a race with the fence. | The fence nearly always wins. The story failed 3 runs in 200, and its earlier failures had been put down to the simulated network, which delivers what an aborted connection held. | The connection is watched until it answers a later ping, and aborted if its packets are being lost. The story now has a network that discards as a kernel does, and failed no run in 200. |

For the first, writing the fence into the unit before each seal would have done too. It costs a sync at most rejoins, and could hold up the drain of a
full disk. Memory is enough, since a server that restarts gets every fence before it serves.

| checked, and found sound | why |
| --- | --- |
| Batches on hot blocks | A read passes only writes that wait for an earlier read, so none of them is ordered. A hold outlives all that point to it. |
| Rejoins before the verdict is lifted | The seal's epoch and its confirmation are as they were. |
| Reads past the cache | The range is held throughout, and held blocks are not fetched. Linux writes dirty pages first, or refuses. A slot that was reused fails its checksum. A late read keeps its buffer until the disk has done with it. |
| The paced checkpoint, and the journal filled ahead | Every sync still comes before the manifest, and no free slot waits for one. Zeros go only beyond the filled part of a file that no replay needs. |
| The server's memory budget | A connection waits only for its own calls, pieces of a chunk are answered at once, and an ended connection gives all back. |
| Repeats after a fence, and ended connections | No write to the same bytes can come between two attempts. A given-up write sets the barrier, in a queue or under way. |
| Hints that bring records | They are signed, and only a higher epoch is taken. |
| Reads on a second connection, and replies passed on unopened | Each call is cancelled on the lane that has it. A sealed body reaches only `Reply`, and whole. |
| Turns | A `Peer` is never made afresh, so its turns only rise. Large replies are dropped before the next turn is announced. Sessions and writers' numbers are right without them. |
| Batched entries, and deltas that wait | Each claim names its epoch, so of two rivals in one entry only the first counts. A fence for writers is never delayed by itself. |
| The shorter election | It begins with a pre-vote, and no read rests on a lease. |
| The last good copy, restores, and old logs | Each changed rule is either behind `before4`, or needs a field that old entries lack. |

One thing may cost time, and was not reproduced. A connection that is out of memory reads nothing, not even the frames that it carries for others.
A detour through it then falls silent, and must be sought again.

A client whose window is full passes a challenge without proof. If its reset is lost as well, a write that the gateway had not yet read can land late.
That is the lost close which `docs/guarantees.md` lists.

### Tests that had changed

Every test that the changes touched was compared with its old form, and the doubtful ones were run in that form.

| test | finding |
| --- | --- |
| `TestTheOnlyRouteIsFound`, 402 nodes | Loosened from 100 ms to 10 s, and the product takes 5 to 6. That is the price of not having a whole fleet dial each silent server. |
| `TestCallsGoBackWhenEveryDetourFails` | Loosened. Three failures 200 ms apart no longer send calls back. It takes two to six within half a second. |
| `TestTricklingExcusesABoundedSilence` | Loosened. One earlier delay no longer excuses a silence, and two do. |
| `TestASlowServerIsDropped…` | Its throttled port was replaced by a long delay, so no story shows one full port getting the verdict. |
| `TestGrowingStarvationIsNoDeath` | Its pauses had been made gentler. The steeper ones pass, and are back. |
| The transcript of a paused process | A rewrite had left it expecting nothing. It expects `down` again. |
| `TestWritesOfAnEndedConnectionAreNotSentAgain` | It had been made to reset a link by hand, which was the product's job. It no longer does, and a test of the link shows the abort. |
| `TestACongestedServerIsOnlySlow` | It used to allow no verdict, and now allows `slow` for the throttled server, which is what that verdict is for. |
| The released labs | Owners were left out of the comparison, and are now checked for every volume. |
| The replica's seeds | They have one more kind of fault. The old schedules still keep every promise. |

With the check for a fenced gateway taken out, `TestP3FencedGatewayNeverWrites` saw the fault at once, and then asked a secondary for two
minutes. It now stops at the first wrong answer. A failing seed's message was held until all seeds had run, and is now printed at once too.

## The race detector

Under `-race` on many cores, Go 1.26's runtime crashed in its own timer code inside a `synctest` bubble
(`runtime.(*timer).maybeRunChan`), after 11 minutes. With `GOMAXPROCS=1` and one process for each test it did not.
