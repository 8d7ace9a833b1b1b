# A restore stopped for good at one bad pack

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one rotten pack, a restore stopped at 16 of 48 MiB, and each new run stopped at the same place. Nothing could get the rest.

**Cause.** The first error cancelled all the other packs. So did a missing pack in a recall, and a bad index in the check for space.

**Fix.** A restore goes on past damage, and fails at the end with the size of what is lacking. With `--skip-damaged` it zeroes the holes, since an adopted volume may have an older backup's data there, and lists them. A pack that is only refused is no hole, unless a check has failed on it before: a lost network would otherwise make a volume of zeros. For the same reason the manifest is read once more at the end.

**Tests.** `TestARestoreGetsAllButTheBadObjectsAndNamesTheHoles`, `TestTheTimersReplaceARottenPackAndSaySo`.
