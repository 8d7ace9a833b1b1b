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

## The race detector

Under `-race` on many cores, Go 1.26's runtime crashed in its own timer code inside a `synctest` bubble
(`runtime.(*timer).maybeRunChan`), after 11 minutes. With `GOMAXPROCS=1` and one process for each test it did not.
