# Questions about a map took a server far past its `memory`

**Found by** an independent tester (a model).

**How it showed.** 48 readers asked for the map of a fragmented snapshot, each 64 deep. Servers with `memory = "128MiB"` took 918 MiB, and a quiet volume waited 17 s.

**Cause.** A `Map` booked no memory, had a goroutine of its own, and built up to 16,384 extents, of which the gateway kept 682. The scheduler counted it as one block.
By reading, nothing bounded the zeroed chunks that one went through, and a list of changed blocks looked through all the layers again for each extent.

**Fix.** An answer has at most 1,024 extents, and takes a bounded number of steps. Its memory is booked, and a server works out one at a time. The scheduler counts it as that memory, but learns no port's speed from it.
Sending the number of extents that are wanted would have needed a level, so it was not built.

Each row is the tester's script, on three cores of a busy machine:

| with | peak, MiB | the quiet volume's requests in 30 s | its longest |
| --- | --- | --- | --- |
| c42e6f0d | 918 | 34 | 17 s |
| The server's bounds | 121 | 50 | 4.1 s |
| And the scheduler's weight (three runs) | 115 to 118 | 811 to 981 | 1.8 to 4.6 s |
| And a stalled line sends one large `Map`, not 256 (two runs) | 111 to 115 | 1,059 to 1,070 | 0.3 to 0.5 s |

The script passed from the second row on, since it checks only memory.

**Tests.** `TestAMapBooksTheMemoryOfItsAnswer` and `TestTheMapOfScatteredBlocksComesInBoundedParts` fail on c42e6f0d. Only the script shows the scheduler's part.

**Cost.** Mapping a fragmented volume with no stripes takes up to eight times as many requests, and a trimmed clone one for each GiB of a unit.
