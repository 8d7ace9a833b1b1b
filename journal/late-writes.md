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
may land on top of it. So each failure, lost connection or new connection sets a barrier: new writes to that unit wait until
the open ones end.

## Taking over a volume

A newer generation displaces an older one unit by unit, which is all that safety needs. But an old writer that kept
succeeding on untouched units would surprise anyone. Recording the takeover in the log would make a first write need the
managers. Instead the first write sends an empty write to every unit, and waits for those at most 20 ms.

## The hole that multi-conn leaves

Connections from one address to one gateway must be one writer. So when a client gives up a connection with a write still in
the network, reconnects and writes the block again, the old write arrives looking new. This was first reasoned out, then
reproduced on real processes: the block held the old data in the first round.

Nothing in NBD tells that connection from a live one. The first defence polled the socket for the close that the client
sent behind the write. That misses a close that is lost, stuck behind more data than the window holds, or never sent because
the host restarted. Six scripted stories of that kind all read the old data.

| option | why not |
| --- | --- |
| End the older connections when a new one arrives | Multi-conn opens them one after another. |
| Probe the older ones with a keepalive, and drain them, before the new one writes | Linux sends none until a socket has been idle for 1 s, and a closed socket acknowledges it like an open one. The answer does not show that data is waiting for its retransmission. It also misses a client that turns to a connection which is already open, as the kernel's does after a time-out. |
| Refuse an older connection's write on top of a newcomer's | It gives `EIO` to a live client that has replaced one of its connections. |
| Send the first byte of the reply early, and wait for its acknowledgement or a reset | Certain, but 47.8 ms a write: the acknowledgement is delayed. |
| **The same with two bytes in two segments, and only for a write that covers another connection's** | Chosen. 0.63 ms a write on loopback (`BenchmarkRoundTrip`), most of it the sleep between looks. Linux acknowledges a second small segment as soon as it has been read. |

The gateway remembers a writer's last 1,024 writes, and takes the acknowledgements of ordinary replies as proof, so few writes
need the round trip. At first that cost 6 to 7% of `bench io`'s `write-4k` and 4 to 10% of `mix-4k` per core, which use two
connections to a volume (256 MiB volumes in a tmpfs, 4 cores). With raw system calls and half as many looks, the two
quietest of six noisy runs differed by 2% and 6%.

A reply has only six bytes that are known in advance, so one request can ask three times. On a hot block, rivals would overtake it
during each round trip and use those up. Hence the line, in which later writes to the same bytes wait.

Writing out the argument showed two more ways to the same result, and both were reproduced:

- A write that the gateway was still retrying, and a later one on another open connection, had no barrier between them unless
  a connection came or went. Now a write waits for any open one to the same bytes from another connection.
- With no leader, a connection that joined an open writer kept its generation after 1 s, so a write left with another gateway
  landed on top. It now waits for a leader, as any other new writer does.

What is left is in the guarantees: a client that never closes, and a proxy that answers for a client that has gone.
`causeway attach` numbers the writes before they enter the network, and needs none of this.
