# A poweroff cut off a disk image that lay on the volume

**Found by** an independent tester (a model), in a guest with the package's units.

**How it showed.** An image in the volume's file system was mounted with `-o loop`. A poweroff took 91 to 111 s, and disconnected the volume while both were mounted. With write-back times of ten minutes, unsynced files in the image were lost.

**Cause.** `nbd-device` found the loop devices on the device itself, but not those on its files. So it never unmounted the image, and gave up on the volume after 60 tries.

**Fix.** It also compares the device of a loop's file (`lo_device`). The image is then one more layer, and is unmounted first. Comparing paths was rejected, since a container or a second mount knows the file by another.

**Test.** `TestAStopUnmountsAnImageOnTheVolumesFileSystem`, with real loop devices.

**Cost.** None.
