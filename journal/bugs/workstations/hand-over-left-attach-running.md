# The hand-over left `attach` running

**Found by** an independent tester (a model), who followed the guide in a guest.

**How it showed.** After the recipe had succeeded, `rollback`, `rename` and `delete` said that the workstation used the volume.

**Cause.** The device's unit starts `causeway-attach@`, and the recipe stopped only the first. A running `attach` counts as a user.

**Fix.** The recipe stops both. Not counting an idle `attach` was rejected: that means one with no writer, and it may have readers.

**Test.** `TestTheHandOverStopsAttach`. The guests' tests run the recipe too.

**Cost.** None.
