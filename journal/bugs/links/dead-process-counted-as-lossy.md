# A server that had just restarted was dropped as lossy

**Found by** the check from outside, once on a busy machine, in `steady-dense-cut-server-dies`. It came with [the test for lossy servers](lossy-rack.md), and was never released.

**How it showed.** A server was killed, started again, and caught up. Within a second a cut silenced it for a moment, and its partner was let go on alone at once. That partner was then killed, and the unit waited.

**Cause.** `explain` gave the reason: witnesses had repeatedly failed to exchange data with the server. They had, while it was dead. Such failures count if the port answers a connection quickly, and a refusal passed for that. They are held against a server for 3 s.

**Fix.** A failure counts only if the port accepts a connection.

**Test.** `TestAProcessThatHasEndedIsNotFoundLossy` fails without it.

**What failed.** At first a second connection checked that. Over a lossy link it was usually lost, so few failures counted. An independent tester (a model) saw a lossy rack hold clients for up to 15 s where it had been 6, with `EIO`. `TestOneQuickConnectionShowsThatAPortIsNotFull` fails with that form.

**Cost.** None.

**What is left.** A process that was paused accepts connections, so its failures still count for 3 s after it runs again. That has [its own entry](paused-process-counted-as-lossy.md).
