# A coarse window stalled reads

**Found by** an independent tester (a model), with `tcp_rmem` set to `4096 16384 268435456`.

**How it showed.** The first 1 MiB on each connection took 5 to 6 s, and some bursts of small reads did not end in 20 s.

**Cause.** The gateway [holds a window's last grain back](sleeping-with-a-full-window.md) for 5 s. A high limit makes the grain large, and with a small buffer one grain is the whole window.

**Fix.** A grain of 4 KiB or more is used at once. Only a client whose buffer may grow to 128 MiB has one.

It was suggested to hold a grain back only if the last one left the window as it was. That was not tried: a client that reads everything, and one that reads nothing, can both offer the same grain again.

**Test.** `proto` `TestOnlyAFineWindowsLastGrainIsHeldBack` checks the rule. The real window needs a namespace with its own settings, so only the tester's script shows that.

**Cost.** Such a client that stops reading is sent its replies for as long as its TCP takes them. If it sleeps just then, with bytes on their way, TCP gives up on it after its usual retries.
