# A paused server was not given up in a sparse network

Still open. An independent tester (a model) found it on real processes.

**How it showed.** Most links among 12 nodes were cut, lossy or flapping, but sound ones joined them all. A server was paused, was not marked down for 15 s or more, and its units gave `EIO`.
That happened in 2 runs of 16, and in 3 of 12 with outright cuts, where most others stalled for 7 to 16 s. Six labs shared five cores. An idle machine was not tried.

**Control.** With the pause and no cuts, also six at a time, 12 runs had no error. The longest request took 2.4 s.

**Cause.** Not established, and no fix was tried. In one run the leader twice logged that the paused server's port was full, on 171 and 593 bytes in 100 ms.
`findSlowPort` accepts so few bytes only if `behindQueue` holds. So our guess is that the leader takes the server to be behind a queue, and excuses its silence.

**Test.** `TestAPausedServerIsGivenUpInASparseNetwork` simulates the outright cuts and the pause, and excuses `EIO` or a stall. It has not yet shown the bug.

**What failed.** In 24 simulations with the leader placed as in the lab, two choices of gateway and four timings of the pause, no write took over 0.81 s. They lack the lab's load, snapshots and shortage of CPU.
