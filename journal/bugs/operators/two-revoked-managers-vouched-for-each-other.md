# Two revoked managers vouched for each other

**Found by** an independent tester (a model), in a lab.

**How it showed.** Two replaced managers came back on old disks. A folder that listed them and one honest manager, 25 ms away, was given their answers.

**Cause.** The vetting stopped as soon as most of those listed were in favour.

**Fix.** The rest then get 0.3 s more. Waiting the whole second was rejected, since every command would pay it while one manager hangs.

**Test.** `TestTwoRevokedManagersCannotVouchForEachOther`.

**Cost.** A command takes 0.3 s longer while a manager hangs.
