# A goodbye after a deletion or a bar cleared its client

An independent tester (a model) showed it with nbdkit's retry filter, which answers `EIO` with `DISC`, a new connection and the same write. That write replaced a block of a new volume with the deleted one's name. The tester suspected the same of `EPERM` from a bar or an access list.

## Cause

A goodbye was withheld for two kinds of refusal only, and never on a shared volume.

## Fix

One rule: once any request of a writer has got `EPERM`, or has found its volume gone, no goodbye of that writer counts.
The log could instead have ignored every goodbye to a deleted volume. But a look's goodbye can arrive after a deletion that followed it, and that client would then be outdated for nothing.

## Tests

`TestAGoodbyeAfterADeletionDoesNotOpenTheNamesake` and `TestAGoodbyeAfterABarDoesNotCount`. `TestNobodyWritesWhileACopyIsCompared` covers an access list. It and `TestAReleasedOwnerDoesNotTakeTheVolumeBack` had expected such a client to write again, and now expect it to be kept out first.

## Cost

Such a client stays listed. Behind `attach` it must be a new process to write after another has, even once it is readmitted. An owner that an access list has refused keeps the volume until it returns or is released.
