# A new leader lost the warning that a reader could now write

**Found by** an independent tester (a model), in a lab.

**How it showed.** `volume access --writers @staff` dropped a reader that the group covers, and the leader restarted while it waited. It succeeded with no warning.

**Cause.** Only the first leader remembered what the call had dropped.

**Fix.** Applying the entry works that out, so every manager has it beside the call's outcome. The leader's own table is gone. From level 7 it is stored too. Below that, a manager that has loaded a later snapshot of the log lacks it.

**Test.** `TestANewLeaderSaysWhoCanStillGetIn`, for a list and for a group.

**Cost.** Each remembered outcome may hold the entries that its call dropped.
