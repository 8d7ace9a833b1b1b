# A group of readers could write

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume had `--writers @staff`. After `--add-reader @interns`, an intern who was also staff went on writing. Listing the intern by name did work.

**Cause.** The log took only the readers' list as given out of the groups of writers, and not its groups' members. The intern was then on both written-out lists, and a tie lets a client write.

**Fix.** From level 7 the members are taken out too, however a network is spelt. The upgrade writes every such volume's lists out again, so it only takes rights away.
`upgrade status` names whose, and `upgrade finish` refuses while that would cut off a writer. `create`, `clone` and `access` name the members that a group of readers overrules, since `--readers @everyone --writers @editors` now leaves no writer.

**What was chosen against.** Letting the reader win every tie in `Grants`. Old and new gateways would differ during the roll, and `--readers a --writers a` would stop a writer that was named on purpose.

**What the fix nearly broke.** A second restore keeps only the members that both histories have. A reader that it drops could now write by a group of writers, so it closes such volumes, as it did for networks.

**Test.** `sim` `TestAGroupOfReadersCannotWrite`; `placement` `TestTheClosestEntryDecides`, `TestTheUpgradeHoldsGroupsOfReadersToReading` and `TestARestoreThatDropsAReaderFromItsGroupDoesNotLetItWrite`.

**Cost.** Some clients lose a right at the upgrade. Until then the commands only say who can still write.
