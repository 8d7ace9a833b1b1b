# `use-aside` outdated no process on a shared volume's socket

An independent tester (a model) stopped `attach` under an idle QEMU, ran `node use-aside`, and started `attach` again. QEMU wrote from its cache of the other history.

The log does not list those processes. `attach` judges them by the volume's `SharedAt`, which only a change of sharing raised. A swap of data now raises it too.

The test is `TestUseAsideOutdatesAProcessOnASharedVolumesSocket`. The cost is that such a process must now be started again before it can write.
