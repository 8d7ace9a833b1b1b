# A full /tmp kept a volume from mounting, and leaked devices

**Found by** an independent tester (a model), on real systemd in an emulated guest.

**How it showed.** With `/tmp` full, the mount failed with "nbd-client named no device". Each new attempt left one more device connected.

**Cause.** `nbd-device` learns the device's name from nbd-client's output, which it kept in `/tmp`.

**Fix.** That file is in `/run/causeway`, beside the link and the record, which a connection needs anyway.

**A full `/run` then did the same**: three attempts left three devices, with a stand-in for nbd-client. The script now writes one byte to that file first, which reserves its page of tmpfs, and nbd-client overwrites it in place. So the device's name is always known.
Reserving the record too was not needed. Undoing moved from chosen failures to the exit trap, so any failure after the connection disconnects it. `TestAFullRunLeavesNoDeviceConnected` runs out of pages and of inodes, before and during the connection.

**A twin, by the tester's reading.** The search for stale links fails if another volume's stop removes a link under it. That too ended the script with its device connected. It now goes on.

**Test.** `packaging` `TestAVolumeConnectsWithoutATemporaryFolder` and `TestAVolumeConnectsAsAnotherOnesLinkIsRemoved`. The tester's script passes in a guest.

**Cost.** None.
