# Writes that arrive twice, or late

## The problem

Links re-send every unanswered call on each new route, and an abandoned connection may still deliver. So a primary sees
writes twice, and sees writes that the client was told had failed. Epochs do not help: all of these carry the right one.

## Options

Weighed on paper; the last was built.

| option | why not |
| --- | --- |
| Accept only rising numbers from each writer | Writes that are retried at different times would have to be re-sent in order, so one refusal would hold up the rest. |
| A stamp on every block | A read of metadata before each write. |
| One sequence for a whole volume, with a floor | One unit with no route holds the floor down for 15 s, for all the others. |
| **A sequence for each unit, a set of applied numbers, and a floor** | Chosen. The set is as large as the writes in flight, and travels in the same record as the data. |

A floor alone was not enough. If write 5 fails while write 4 is still open, write 6 carries floor 4, and a stray copy of 5
may land on top of it. So each failure sets a barrier: new writes to that unit wait until
the open ones end.

## Writes that the network holds

A client gives up a connection with a write still in the network, reconnects, and writes the block again. The old write gets its
number only when it arrives, so it looks new.

The first design made all connections from one address to one gateway a single writer, as multi-conn needs. A write that covered
another connection's had to prove that its own was still open, with a round trip to the client's TCP. That took a history of 1,024
writes, a line for rivals, and 2 to 6% of small writes' throughput. It was still wrong: a connection that joined the old writer raised
that writer's generation, and so revived its held write after a newer one had been acknowledged through another gateway. Real processes
reproduced that with no node failing.

Now each plain connection is a writer with its own generation, and the question is asked once, when the same identity
connects again: the earlier connection shows life or is fenced ([owners](owners.md)). Multi-conn is withdrawn where that does not suffice.

## Asking whether a client is alive

NBD has no ping from the server.

| option | why not |
| --- | --- |
| Poll the socket for a close | It misses a close that is lost, stuck behind data, or never sent because the host restarted. Six scripted stories read the old data. |
| Keepalives alone | A closed socket acknowledges them while its last write and its close await retransmission. Linux also sends none until a socket has been idle for 1 s. |
| The first bytes of the next reply alone | Certain, since a closed socket answers data with a reset. But only six are known in advance, and an idle owner can be asked any number of times. |
| Urgent data, or a socket filter on sequence numbers | Not tried. A proxy can turn an urgent byte into a corrupt stream, and the filter needs the connection's first sequence number. |
| **Five reply bytes, then keepalives, with the sixth byte kept back** | Chosen. A connection that passed on a keepalive must answer the sixth byte before its next write starts. |

On loopback, with an idle libnbd owner, the first five rivals got their read-only export in under 25 ms and the next three in 1.01 to 1.05 s.
A rival of another identity cannot be given the volume whatever the answer, so it uses keepalives only: a reset would destroy a
goodbye that awaits retransmission.

A live client with a full receive window was at first fenced as silent: no byte can reach it, and TCP asks for room only at intervals that
grow to two minutes. It now counts as alive on a shared volume, if it has no write open. As an owner it leaves its rival in doubt.

The old test of a client that turns to a connection which is already open failed on shared volumes when the check was made only in the handshake.
It was then repeated at the first write. A client that has written on both connections is no longer protected there. The first design did protect it, on one gateway.

## Several connections to a shared volume

Asking every earlier connection for proof, twice, used the bytes up. From one host, each handshake after the sixth took a second for a keepalive. A connection
with a request waiting for a dead unit got no reply that would give it new bytes, so it could neither prove itself nor be fenced, and 14 first writes to a healthy
unit waited 12 s behind it. Handshakes that their client had abandoned went on fencing one another.

| option | why not |
| --- | --- |
| Fence whoever cannot prove itself | Its writes in flight fail, though it is alive. |
| Take a keepalive for proof | A closed socket answers it, and its write could land on a later one. |
| **Ask only at the first write, and for proof only where both write to the same unit** | Chosen. |

Only a connection's writes can harm, and its gateway knows them. So that gateway makes the connection's next write wait for the sixth byte, and answers with the units
where it has writes open or failed. That needs no word from the client. Under a cut that stayed, with six connections writing in turn to a unit that had no route, `b0dc396` gave five of six first writes to a healthy unit `EIO` after 15 s, and served the last after 28 s. They now take under 20 ms.
Sixteen handshakes now take 0.1 s together, and those 14 writes under 50 ms.
What is left: two connections that write to one unit which is out of reach can wait for each other, and neither could be served anyway.

## `attach`

It numbers writes before they enter the network, so only its own socket matters. A write is numbered only while its connection is still
open, and waits for any open write to the same bytes from another connection. That replaces draining a closed connection before a new one writes,
and also covers a kernel that turns to a connection it already has.

Its life is asked of every gateway, since it changes gateways without the log. It calls one every 400 ms, and echoes each question, so no answer
is older than its question. The same calls bring a new deadline and news of a deletion. A call held open would have been quicker, but a link
pings for as long as it has work.

A goodbye on a read-only export forgets no token. The first sketch let it, but a client that reconnects by itself may say goodbye
to a read-only answer and try again, and would then have written from a stale cache.

## What is left

- A program that returns cannot be told from another of the same identity, except behind `attach`.
- An idle owner that has been asked five times, and then closes while the network holds its close, passes for alive. Its return gets a read-only export. No data is at risk.
- On a shared volume: a client that writes on several connections and gives one up, and a proxy that answers for a client that has gone.

## Multi-conn on shared volumes

It was first kept there, since several writers are allowed anyway. The outside check then lost a write: two connections of one
client had both written, one was given up with a write in the network, and that write landed on the other's newer one. Linux does
exactly this after a time-out. The old proof before each overlapping write stopped it on one gateway, at about 300 lines, and
never across two. So gateways no longer offer multi-conn on a writable export, and a client that wants it uses `attach`, which
numbers writes before they enter the network. Two connections that a client opens regardless are two writers.

## Writes of a connection that has ended

A gateway that was cut off kept sending a dead client's writes for a whole deadline, and a paused one started those that it found unread,
with the close right behind them. On a shared volume no other identity's arrival fences them, so they landed on a successor's. Now an end gives
them up, in every queue, and the writer leaves at once and is fenced. Before starting the writes of each read from the socket, and every 20 ms
while it has no room to read, the front end polls for a close. A half-close may follow a goodbye, so it then reads the rest of the stream ahead, which
is no more than the socket held. Real processes lost an acknowledged write in five such stories, and now in one: a proxy that holds a write and its
close, and delivers the write first.

The poll first went through Go's scheduler, which woke its monitor thread, and a gateway's 4 KiB writes cost about a fifth more CPU. As a raw call it is 4% of the gateway's.

## Repeating a write after a fence

An `attach` that was fenced for nothing takes a new generation, and the units have then forgotten its old numbers. It repeated each refused
request whole, so a piece that had landed, and been overwritten, landed again. Repeating only the refused pieces is not enough: a link sends a call again
whose answer was lost, so a refused piece may have landed too. The simulation read 1, 2, 1 from one block with single-piece writes.

| option | why not |
| --- | --- |
| Repeat nothing | One `EIO` can unmount a file system, for a fence that nobody needed. |
| A write waits for any open write to the same bytes, so that any refused piece may be repeated | Built first (`0b98f3f`). A hot block then cost one sync for each write, and held up the unit's other writes behind it. |
| **Repeat a refused piece only if no other write to its bytes was open beside it; later ones wait for it** | Chosen. Nothing can come between the two attempts, and nothing waits in health. |

A piece that was overlapped gets `EIO`, unless a gateway knows that it sent the piece only once. File systems never have two writes of one block in flight, so they never meet that.
The second option has since [replaced this one](../bugs/owners/overlapping-writes-after-a-needless-fence.md).

## A name that passes to another volume

`attach` looked its volume up by ID after the first time, so it followed a renamed volume, and let new clients of the old name write there. It now
asks by name, believes the answer from the newest epoch, and ends any piece of another volume. A gateway may be behind, so the log checks the name as well
when a writer registers.
