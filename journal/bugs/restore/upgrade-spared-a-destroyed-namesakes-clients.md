# The upgrade spared the clients of a destroyed volume that a restore had forgotten

**Found by** reading an earlier fix, and shown in a unit test.

**How it showed.** At level 6 a volume was destroyed and made again, and an older backup restored. After the upgrade, the first volume's client could write into the second.

**Cause.** The upgrade shut forgotten clients out of an empty volume only if it saw a namesake, in the trash or on a roster. Of a destroyed volume only the ID is left.

**Fix.** Any destroyed volume counts as a possible namesake. To note the name in the restore would not have helped, since c42e6f0d may have made that restore.

**Test.** `TestTheUpgradeOutdatesADestroyedNamesakesClientsThatARestoreForgot` fails without it.

**Cost.** In a cluster that has been restored and has destroyed a volume, one that is older than the restore and still unwritten needs `volume release --no-bar` for new plain clients.
