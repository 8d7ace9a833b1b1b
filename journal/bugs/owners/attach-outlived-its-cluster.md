# An `attach` that outlived its cluster wrote into the next one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster was made afresh with the same credentials and addresses. The client of an `attach` that kept running read another volume of the new cluster, and overwrote acknowledged data there.

**Cause.** Pieces name a volume by its ID, and every cluster counts those from 1. No call of `attach` named its cluster.

**Fix.** An `attach` keeps the cluster that it started in, and names it in every call and piece. A gateway of another cluster serves neither, and the `attach` takes no news from it, and logs it. A fenced gateway's pieces name their cluster too.

**Test.** `sim` `TestAttachTouchesNothingInAClusterThatWasMadeAfresh`. On the old code its case with the same name failed. The case with another name passed there, so only the tester's script showed that one.

**Cost.** 8 bytes in each forwarded piece, and a new wire format. The old clients' requests fail only at their deadline, and the `attach` must be restarted.

**What was not done.** The `attach` could have exited, to start over. A service manager would then restart it, and a mounted device that reconnected would read a different volume of the same name.

**What remains.** If `cluster.toml` lists gateways of two clusters under one authority, a starting `attach` takes the first that has the volume's name, or that refuses it.
