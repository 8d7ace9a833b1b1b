# A returned owner's goodbye freed nothing

**Found by** an independent tester (a model), in a lab.

**How it showed.** An owner reconnected after its gateway restarted, only read, and disconnected in order. The next machine could only read until `volume release`.

**Cause.** Only a connection that has written can free the volume.

**The attempt.** The goodbye of the owner's tag and mount freed it too, if the log knew of no other connection of that tag. The bug's test passed.
Four others failed and one hung, such as `TestALookerCostsAPausedGatewaysOwnerOnlyTime`. In each, `qemu-img info` or the like uses a running owner's tag while that has lost its gateway. The look freed the volume, and another machine could take it from under a mounted file system.

Those two histories send the same bytes. Keeping the owner costs a command, and freeing it can cost unwritten files. So the attempt was undone, and the manual states the rule.

**Test.** `TestAReturnedOwnersGoodbyeFreesTheVolume` is expected to fail.
