# A poweroff unmounted a volume under running programs

**Found by** an independent tester (a model), in a guest with the guide's fstab line.

**How it showed.** The volume was unmounted 0.9 s into a poweroff. A program that saved 10 s later, as root, wrote into the bare mount point, and got no error.

**Cause.** `nofail` takes a mount out of the order of `remote-fs.target`. The hold kept only the device until users' sessions had ended. The guest test kept its mounts busy, which hid that.

**Fix.** The mount gets a hold of its own, `causeway-hold-mount@`. A hold that is still queued would delay logins at boot, so `causeway-mounted@` starts it once the mount is done.
A generator attaches that unit to every fstab line that requires one of the package's device units. So lines that users have already written gain too,
and installing the package starts the holds of what is mounted. Both holds also outlast the services that are ordered after `remote-fs.target`.

**Not chosen.** `x-systemd.before=` in the fstab line helps no existing line, and holds up logins while a mount waits for the cluster.

**Test.** The poweroff step of `TestWorkstationKeepsItsFiles`, whose program now has nothing open until it is told to end.

**Cost.** None measured. A system service that uses the volume still needs `RequiresMountsFor=`.
