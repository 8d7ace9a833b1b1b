# A guest with a start did not outdate a client that had only its tag

An independent tester (a model) had QEMU read `VOLUME/TAG` and lose its connection. A guest with that tag and a start wrote and shut down. The first QEMU then wrote over that.

The roster took any visit with no start for one that may return with any. Now only a guest's may.

The test is `TestAGuestWithAStartOutdatesAClientThatHasOnlyItsTag`.

## Cost

A tool that uses a guest's tag and sends no `DISC` needs `volume readmit` once the guest has booted. Its visit no longer shuts out a guest that has a start.
