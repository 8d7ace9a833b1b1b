# A hand-over in a long outage lost a file, and exited 0

**Found by** an independent tester (a model), once: it saved a file, killed every gateway, and ran the guide's line.

**Cause.** systemd gave up on the unmount after three time-outs. The device's script then flushed for 60 s, and disconnected all the same. Many GiB on a slow link would have met the same limit.
`umount` reports no write errors, and `systemctl stop` succeeds even when a unit's stop command fails.

**Fix.** Writing has no time limit any more, in the mount or in the device's unit. Only the wait for programs that keep the file system busy has one.
The guide's line begins with `sync --file-system`, which does report errors, so a hand-over that could not write fails and leaves the volume mounted. Giving files up is a recipe of its own.

The old limits also ended the wait for a dead connection, whose requests the kernel never ends. The unit of `attach` now disconnects its device when the process has gone.

**Test.** The release step of `TestWorkstationKeepsItsFiles` stops the units in an outage of 65 s, and tries a hand-over on a workstation that may no longer write.

**Cost.** In an outage a poweroff waits, until systemd forces it after 30 minutes; unsynced files are lost then. With `causeway-nbd@`, a gateway that dies with requests under way
makes an unmount wait until the user fails them. The guest test takes 65 s longer in one of its three ways.
