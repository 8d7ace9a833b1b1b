# An outdated client cleared itself by reconnecting in order

An independent tester (a model) read a volume through nbdkit's retry filter, and let another client write. The filter's write was rightly refused. It then said goodbye, connected again, and repeated the write, which landed. No fault was needed.

A goodbye was always taken for the end of a client's cache. Now the end of a connection that had a write refused, because another has owned the volume, is reported as a loss. So its identity stays outdated, and behind `attach` its process does.

A client that reconnects in order after some other error is not covered, unless it opens with `/own`. Treating every error so would leave a volume owned after any `EIO`.

The test is `TestAClientThatWasRefusedAsOutdatedIsNotClearedByItsGoodbye`. The cost is that the loser of a race for a volume needs `volume readmit`, or behind `attach` a new process. An owner whose connection a restore or a deletion has ended gets the same refusal, so its goodbye no longer frees the volume.
