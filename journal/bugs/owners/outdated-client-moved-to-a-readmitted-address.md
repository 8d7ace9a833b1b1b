# After a restore, an outdated client could move to a readmitted address

**Found by** a developer (a model), on real processes. An independent tester (a model) had once seen a client with no tag write from a readmitted address, where its model expected a refusal. That run was lost, so its cause is not known.

**How it showed.** A client with no tag lost its connection, and another wrote. The managers were restored from an earlier backup, and the operator readmitted a different address. The first client returned at that address, and its write was acknowledged. Without the restore it was refused.

**Cause.** On the roster, an outdated address shuts out every address. A restore forgets those entries and doubts every identity, and a readmission ended that doubt for whoever came to the address.

**Fix.** While a restore doubts a volume's clients, `volume readmit` refuses an address, and names the two other ways.
To list the outdated addresses in the description was considered and not built. It would miss a client that opened after the last write, and is outdated only after the restore.

**Test.** `placement` `TestNoAddressIsReadmittedWhileAClientThatARestoreForgotMayTakeIt` fails without the fix. On real processes the write is now refused.
`sim` `TestAfterARestoreAnUntaggedWriterVouchesForNoOtherAtItsAddress` ended by readmitting an address. It now expects that to fail, and releases the volume.

**Cost.** After a restore, a client with neither a tag nor a certificate needs a tag, or `volume release --no-bar`, unless it was the last writer. Speed was not measured.

**Without a restore,** nothing new was found. These histories were run on real processes.

| history | outcome |
| --- | --- |
| A readmitted address is outdated again | Refused |
| Another address is outdated, before or after the readmission, and its client moves to the readmitted one | Refused |
| An address is only away as the operator tries to readmit it, and another then writes | The command fails, and the client is refused |
| An outdated client is readmitted while it is connected, and another writes afterwards | Its connection gets `EPERM`, but its next one writes. The command warns to unmount first. |
| An outdated client moves while its old connection answers | It writes. That is [a known issue](untagged-clients-were-taken-for-one.md), with or without a readmission. |

In 33 random histories of four clients at three addresses, 11 writes came from an old cache. Each followed a readmission of that client's own address, or a release with no bar.
