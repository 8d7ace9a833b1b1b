# The command to change back rolled a live namesake back

**Found by** an independent tester (a model), on real processes.

**How it showed.** `use-aside` took a volume in the trash back, and printed a command with `--volume v`. That name meant a newer volume, which the command rolled back.

**Cause.** The commands were built from the name alone.

**Fix.** For a volume in the trash it prints no command, and says to undelete it first.

**Test.** `TestChangeBackCommandsSpareALiveNamesake`. **Cost.** None known.
