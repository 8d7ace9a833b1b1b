# A paused server was not given up in a sparse network

Fixed, but for stalls on machines that are short of CPU. An independent tester (a model) found it on real processes.

**How it showed.** Most links among 12 nodes were cut, lossy or flapping, but sound ones joined them all. A server was paused, was not marked down for 15 s or more, and its units gave `EIO`.
That happened in 2 runs of 16, and in 3 of 12 with outright cuts, where most others stalled for 7 to 16 s. Six labs shared five cores. An idle machine was not tried.

**Control.** With the pause and no cuts, also six at a time, 12 runs had no error. The longest request took 2.4 s.

**First guess.** In one run the leader twice logged that the paused server's port was full, on 171 and 593 bytes in 100 ms. It accepts so few bytes only from a node that it takes to be behind a queue.

**Cause.** That guess was right, and needs no shortage of CPU. We left a server its links to one gateway and one partner, and paused it under twelve writers. The leader found it behind a queue once a second, for 11 s.
A paused process's kernel goes on acknowledging bytes. That is also the sign of a full port, and only a quick dial tells the two apart. But most dials crossed cut links, and so two rules went wrong:

- The watch on a queue went by the leader's own dials. Where those were cut, it found a queue, and no stall could cost that server a copy.
- A round took the machine for shut, since most of its dials failed. Each of the kernel's packets then began again the 750 ms for which a full port must be silent.

It is the same mistake as with [a lossy rack](a-lossy-rack-passed-for-a-queue.md): a dial that got no answer was taken to be waiting. That fix does not cure it, since no dial of the leader's gets through.

**Fix.** A node that reports such acknowledgements has a direct link, so it is asked to dial (`dialFrom`). A quick dial ends the watch, whoever made it.
And if a dial has been quick since the server's last answer, its packets no longer count, but only its answers.

| labs | before | after |
| --- | --- | --- |
| Links to one gateway and one partner | The longest write took 0.3, 4.1, 6.2 and 12 s, and one lab had 12 `EIO` | 0.8 to 1.2 s in four |
| Links to two partners | 3.3 and 6.1 s | 1.1 s |
| The tester's cuts | 1.2 s in two | 0.8 s in two |
| The tester's cuts, six labs on two cores | 2.5 to 6.4 s in six | 1.7 to 8.5 s in twelve, and over 5 s in three |

The last row shows no gain, and no error on either side. We did not trace its stalls, so they stay a known issue.

**Tests.** `TestAPausedServerThatFewCanDialIsGivenUp` failed both its cases in 10 runs of 10 without the fix. `TestAPausedServerIsGivenUpInASparseNetwork` plays the tester's cuts, and has never shown a stall.

**What failed.** No whole simulation showed it, in 24 runs with single writes and 8 under a steady load. The simulated network dates a packet by when its process reads it, so a paused server sends none. The test above makes that word up instead.

**Not chosen.** The node could dial before it answers a recall. That would delay by 20 ms just the replies that save a server whose port is full, and a recall does not wait for its last replies.

**Cost.** One question at a time to one node, while a watched server takes bytes and answers nobody promptly. Such a server is given up after 0.75 s, where a paused one with all its links takes 0.3.
