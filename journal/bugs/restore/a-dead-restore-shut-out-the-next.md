# A dead restore of a volume shut out the next

**How it showed.** Restores were killed at random moments, and run again. About one in fifty then said that its client may not write, and said so again at the next try.

**Cause.** One run was killed after it had opened the volume, and before it wrote. Nothing tells the log that such a connection has ended, so `release --no-bar` keeps it.
The next run's writes outdated it. If that run ended early too, the third could be the first one's return, and so could only read.

**Fix.** Each connection of `workstation.Connect` names a new boot, which is true of its cache. The guard that matters stays: a run that was frozen while another finished
cannot write to the renamed volume. That was tried before and after its first write, on shared volumes too.

**Test.** `TestARestoreGoesOnAfterTwoInterruptions`.
