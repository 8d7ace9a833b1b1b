# An unforced change of access cut off an owner whose gateway was down

**Found by** an independent tester (a model), on real processes.

**How it showed.** The gateway was only stalled. The change exited 0, and the owner's next write got `EPERM`.

**Cause.** The check left out the writers of a gateway that was down.

**Fix.** It counts every writer whose gateway has not restarted, and the owner even with no connection. It is exact now that [the log knows their addresses](removed-writer-wrote-on.md).

**Test.** `sim` `TestAnUnforcedChangeSparesAWriterWhoseGatewayIsDown`.

**Cost.** Shutting out an owner that has lost its connection needs `--force`.
