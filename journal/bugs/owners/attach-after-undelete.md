# `attach` could not write after an undelete

An independent tester (a model) deleted a volume under its owner, looked at a new one of that name through the same `attach`, and brought the first back. The owner's writes then got `EIO`.

`attach` stores a new generation only for the volume that has the name, and took that from the last handshake. It now takes it from the newest news, as it does for requests.
The test is `TestAnAttachWritesOnAfterAnUndeleteThoughANamesakeWasOpened`. There is no cost.
