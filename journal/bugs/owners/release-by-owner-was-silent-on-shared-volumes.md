# `release --owner` said nothing of shared volumes

**Found by** an independent tester (a model), as a lead.

**How it showed.** `volume release --owner` left the lost workstation able to write to its shared volumes, and did not say so.

**Cause.** The command takes the volumes that an identity owns, and a shared volume has no owner.

**Fix.** It names the shared volumes that list that identity, or whose writers a restore may have forgotten, and the command that releases one.
It still does not release them: that would bar all of their other writers too.

**Test.** `cmd/causeway` `TestAReleaseByOwnerFindsTheSharedVolumesThatItLeaves` checks which volumes it names.

**Cost.** A line on standard error. Speed was not measured.
