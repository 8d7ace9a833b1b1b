# Slow disks fail requests under a short deadline

Still open. It was known from the simulation.

With `deadline` at 2 s, a flood of 256 writes lost 216 to `EIO` when every sync took 0.8 s, and all of them at 1.2 s. No copy was dropped. At 0.6 s an existing test loses none.
We did not trace it. Most likely such a disk [looks stopped again and again](overload.md), and so short a deadline leaves no time to earn credit.

`TestVerySlowDisksFailNoRequestUnderAShortDeadline` shows it, and is expected to fail. No fix was tried.
