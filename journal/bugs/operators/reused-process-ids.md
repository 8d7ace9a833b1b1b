# A process with a reused ID could join the kernel's writer

An independent tester (a model) saw by reading that with `hidepid`, `attach` knows a process only by its ID. nbd-client exits once the kernel has its socket, so a later process with that ID would write beside a mounted file system.

Since Linux 6.9 the name has [the inode of a pidfd](../workstations/attach-in-a-container.md), which is never reused. For older kernels, `attach` now looks every 0.4 s whether a connected writer's process has ended, and lets nobody join one that has.
An ID that comes round again within that time is not caught. Refusing all processes whose start time is hidden would have stopped the packaged mounts on such hosts.

The test is `TestAProcessWithTheNameOfOneThatExitedDoesNotJoinIt`, in the simulation. It was not shown on real processes. The cost is those looks.
