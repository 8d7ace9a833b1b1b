# A table of descriptors grew, and whole processes stood still

**The symptom.** An isolated server's median stall rose from 31 to 35 ms to between 51 and 82, and its worst to 108. A paused server's did not.

**The wrong guess.** We blamed the change that made a mute kernel wait for the usual patience, and then the pages that are lent to sockets. A timeline cleared the first: the failover itself took 22 to 33 ms, as before.
The longest stall came 0.5 to 0.95 s *after* the cut. Turning the loans off changed nothing.

**The cause.** A goroutine that slept for 2 ms at a time showed whole gateways and servers standing still for 30 to 56 ms, with no processor time, page faults or collections. A profile of those moments had `socket`, `expand_files` and `synchronize_rcu`.
Each dial to an isolated server keeps its socket for a while, so every node's descriptors pass a power of two. Linux then doubles the process's table, and waits for an RCU grace period.
Go makes `socket` a raw call, so each dial that waits keeps its processor, and a lab's gateway has only a few. A paused server's connections stay open, so nobody dials it.

We had thought of that table early, and ruled it out wrongly. The machine on which we looked started every process with a table of 256, since its shell had a high descriptor open.
Why the earlier build seldom met a doubling was not traced. It may only have had fewer descriptors at rest.

**The fix.** A node, and `attach`, grow the table to 16,384 as they start (`host.ReserveDescriptors`). It is one `fcntl`, and 128 KiB of the kernel's memory.

| an isolated server, 12 trials on a quiet machine | median, ms | worst |
| --- | --- | --- |
| dae66154, in turns with the build before the fix | 39, leaving out a run with much stolen time | 55 |
| Before the fix | 56 | 108, and once 261 after the heal |
| dae66154, in turns with the fix | 34 | 53 |
| With the fix, and the half hour's other changes | 31 | 38 |

Any burst of connections could have met the same wait, such as a rack's return or a gateway's clients moving to another. Those were not timed.
