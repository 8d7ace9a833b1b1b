# A returned owner's goodbye freed nothing

**Found by** an independent tester (a model), in a lab.

**How it showed.** An owner reconnected after its gateway restarted, only read, and disconnected in order. The next machine could only read until `volume release`.

**Cause.** Only a connection that has written can free the volume.

**The attempt.** The goodbye of the owner's tag and mount freed it too, if the log knew of no other connection of that tag. The bug's test passed.
Four others failed and one hung, such as `TestALookerCostsAPausedGatewaysOwnerOnlyTime`. In each, `qemu-img info` or the like uses a running owner's tag while that has lost its gateway. The look freed the volume, and another machine could take it from under a mounted file system.

Those two histories send the same bytes. Keeping the owner costs a command, and freeing it can cost unwritten files. So the attempt was undone, and the manual states the rule.

**Test.** `TestAReturnedOwnersGoodbyeFreesTheVolume` is expected to fail.

## On a socket

An `attach` has one more fact: it sees the process exit, and no cache outlasts that. So it repeats such a goodbye as a full one after the exit. The log ignores the repeat if the process has written again meanwhile.
It costs one entry in the log. `TestAReturnedOwnersGoodbyeFreesTheVolumeOnceItsProcessHasExited` shows both cases. Over TCP nothing tells of an exit, so the rest stays open.
