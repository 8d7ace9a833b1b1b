# `use-aside` brought back only part of a side that wrote nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** After opposite restores the tester accepted the side that had written a volume, and then ran `use-aside` on the idle side's server, which had all four units. Two came back, so the volume was a mix. Nothing was lost.

**Cause.** Going back to a copy marks all but the primary's as second copies, which `use-aside` leaves out while a server has others. To accept a set-aside copy of a lost unit counted as going back.
But a restore puts a waiting unit's best copy on its secondary, so that one was marked.

**Fix.** An acceptance of a lost unit marks no copy as second, whichever copy it takes.

**Test.** `sim` `TestUseAsideBringsBackAllOfASideThatWroteNothing` fails without the fix.

**Cost.** After such an acceptance, with or without a restore, `use-aside` on the former secondary takes those units along with its others. It lists them first.
