# A poweroff unmounted early if the mount's path had a link

An independent tester (a model) found this in an emulated guest, by following the manual. With `/mnt` a link to `/var/mnt`, a program that saved as the poweroff ended it wrote to the root disk, and the volume kept the old file.

systemd names a mount's unit after the resolved path. Our generator did not, so it completed a unit that did not exist. It now resolves the path too.

The test is `TestTheGeneratorCompletesAMountBehindALink`, and the tester's guest now keeps the last save. There is no cost.
