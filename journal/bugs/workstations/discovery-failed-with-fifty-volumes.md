# `iscsi-ls` found nothing at a gateway with fifty volumes

**Found by** an independent tester (a model), with libiscsi.

**Cause.** A listing was cut into responses of 8 KiB. That is legal, but libiscsi declares 256 KiB and cannot ask for the rest.

**Fix.** A response fills the initiator's segment, up to 256 KiB. That holds about 1,400 volumes, and no target could give libiscsi more.

**Test.** `TestDiscoveryFillsTheInitiatorsSegment`.

**Cost.** None.
