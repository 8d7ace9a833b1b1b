# Ending a volume's sharing shut its guest out, and did not say so

**Found by** an independent tester (a model), on real processes.

**How it showed.** A guest shut down in order, its volume stopped being shared, and it could not boot. The last release lets it. Neither the command nor the changelog named `volume readmit`.

**Cause.** A guest's goodbye may be that of one which is being saved. The log does not see a shared volume's writes, and forgets the sharers that left in order. So it cannot tell that nobody wrote afterwards.

**Fix.** The refusal stays. The command now lists the outdated clients with their remedy, and the changelog has the step.

**Test.** `TestEndingTheSharingNamesWhomToReadmit`. The tester's script passes only with the step added.

**Cost.** One `volume readmit` for each such guest.
