# A poweroff stopped `attach` under the clients of its socket

An independent tester (a model) found this in an emulated guest, by following the manual. A program on the socket took 10 s to end. The socket closed first, its last write was lost, and the volume stayed owned.

Only the device units started a unit that orders their stop after users' programs. `causeway-attach@` now starts one too. It is not the devices' own, which would have made logins wait for a device that is still connecting.

`TestAPoweroffStopsProgramsBeforeWhatServesThem` checks the units' text, and the tester's guest now keeps the write and frees the volume. The order after libvirt's guests was not run. There is no cost.
