# The hand-over disconnected a file system that a container still had

An independent tester (a model) found this in an emulated guest, by following the manual. A program worked on the volume from a mount namespace of its own. The hand-over succeeded, and the program's next save was lost.

The host's unmount succeeds in that case, and `nbd-device` asked only the host's list of mounts. It now asks the kernel, by opening the device exclusively, which also covers a lazy unmount.
The recipe refuses while that fails. A stop of the device waits for up to 60 s, as for a busy mount, and flushes each partition.

The test is `TestTheHandOverRefusesADeviceThatIsStillClaimed`, on a loop device, and the tester's guest now keeps the save.
The cost is a longer recipe, and a call to Debian's essential `perl-base`, since we found no tool that only makes such an open. A program that has the raw device open in the ordinary way was not seen, which was [fixed later](stop-missed-plain-openers.md).
