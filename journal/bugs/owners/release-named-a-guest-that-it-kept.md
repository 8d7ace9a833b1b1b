# A release named a guest that it had kept

**Found by** an independent tester (a model), in passing, on real processes.

**How it showed.** After fio had outdated a guest, `volume release --no-bar` said that it had released the volume from both. It had kept the guest, as its next line said.

**Cause.** The line was made from the volume as it was before the release.

**Fix.** It leaves out those that are still outdated afterwards.

**Test.** `cmd/causeway` `TestAReleaseDoesNotNameTheGuestThatItKept`, of the list alone. The tester's script now gets the right line on real processes.

**Cost.** None.

**What was left as it is.** A release with `--no-bar` from a volume that has no owner, a shared one too, clears every outdated guest. The manual says so, and the command names them and asks first. Only where a tool has left an owner behind is an operator forced to run it for another reason.
