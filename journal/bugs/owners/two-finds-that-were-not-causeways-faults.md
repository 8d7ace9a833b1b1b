# An old QEMU loses a write after a resize, and a saved guest cannot move back

An independent tester (a model) showed both. Neither changed the product.

**The write after a resize.** QEMU 4.2.1 reported the iSCSI write that got `06/2A/09` as done. From 4.1 to 5.0, by its history, it takes a first `CHECK CONDITION` of any kind for success. Version 7.2 repeats the write.
Giving that answer only to commands with no data was considered. SCSI requires it of the next command, and such a QEMU would still take real errors for success. The manual names the versions.

**The guest that moves back.** A guest was saved on host a, ran on b, and was refused on a. To the log that is the same as two guests with one tag, of which the one on b has outdated the one on a. The refusal is the safe answer, and the manual names `readmit`.
