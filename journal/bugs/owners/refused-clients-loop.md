# An outdated QEMU reconnected 300 times a second

An independent tester (a model) saw 3,116 handshakes in 10 s from one outdated QEMU, each an entry in the log and a warning. QEMU takes a read-only answer to a reconnection for a failure, and tries again at once.

Gateways and `attach` now count each client's read-only exports, and after 32 in 10 s make it wait 0.25 s before each further handshake is judged. That leaves about 7 a second. Waits do not queue, so many readers behind one address lose 0.25 s each at most.
Remembering the refusal instead would have kept a readmitted client out.

The test is `TestAClientThatKeepsBeingRefusedIsSlowedDown`. The cost is that wait, for a script that looks at an owned volume in a tight loop.
