# A reader that reconnected was given another snapshot of the same name

**Found by** an independent tester (a model) from the code, and shown by a second with `qemu-img`.

**How it showed.** A copy of `v@nightly` lost its gateway. Meanwhile a job deleted that snapshot and took it again. The copy reconnected, and exited 0 with 24 MiB of one snapshot and 40 of the other.

**Cause.** Clients reconnect by name, and nothing remembered readers.

**Fix.** From level 7 the log lists each connection to a snapshot, and refuses that client any other snapshot of the name (`placement/snapshot_readers.go`). It goes by identity, and on a socket by process, unless there is a tag. A new tag or `volume readmit` is the way on.

| option | what became of it |
| --- | --- |
| Never give a name out twice | Not built. It is the only cure for every client, but would stop every job that keeps one `nightly`. |
| Remember readers at the gateway | Not built. Its restart is the very fault. |

Its first form wrapped the export in a type that hid the lists of changed blocks, which the existing tests caught.
Another tester (a model) found that a tagged reader stayed listed for a lost connection, though it had returned and said goodbye. A tag's goodbye was then made to end its earlier connections too.
That was the wrong way round. A third tester (a model) showed that `qemu-img info` then unlisted a running copy with its tag (`TestALookAtASnapshotUnlistsNoCopyWithItsTag`). And an emulator says goodbye as it saves its guest, which was then given the next snapshot. A tag now stays listed, as it does for a volume. A goodbye clears only a reader that cannot take a new tag: one with none, or a system's initiator.

**Tests.** `TestAReaderThatReconnectsIsNotGivenAnotherSnapshotOfTheName` and `TestASavedReaderIsNotGivenAnotherSnapshotOfTheName`, at a gateway and through `attach`, and the tester's script.

**Cost.** Two log entries for each connection to a snapshot. A job with a fixed tag needs a new one for each snapshot of a name. While a reader with no tag stays connected, or after it is killed, its machine needs a tag or `readmit` for the next snapshot of that name.
Over NBD the refused copy ends with an error. Over iSCSI, QEMU was still waiting after 200 s.

**Three more cases** were closed later.

| reader | fix | cost |
| --- | --- | --- |
| No tag, and a new address | While such a reader of an earlier snapshot is listed, every address is refused, as on a volume. | One killed tool stops other machines' readers with no tag, until `readmit`. |
| A process on a socket that has said goodbye | `attach` tells the log of the goodbye only once the process has exited. Listing every process for good would have filled the list with tools' runs. | A daemon needs a new tag for each snapshot of a name. |
| One that 16,384 later readers pushed out | It is kept as a hash. Past 65,536 of one name, that name stands for no other snapshot. A Bloom filter would have refused more and more strangers, and refusing at the bound would have closed a popular snapshot. | 8 bytes a reader, and a record for each snapshot, until an idle release. |

A tester (a model) then showed that the process got the later snapshot on a second socket with another credential. So did a tag, as we found from that. A reader now goes by its tag, or by its process's name on its host, under any credential, as a writer does. Another tester found that this missed a process that was listed before the upgrade. That one goes by the name that its `attach` gave it, which two sockets share only within one PID namespace.

Their tests are in `sim/snapshots/retaken_test.go` and `placement/hashed_readers_test.go`.

**Left.** A reader with no tag that says goodbye over TCP sends the same bytes as the next run of a tool. To refuse it would stop every job that reads `v@nightly`. A restore [needs a rule of its own](../restore/restore-forgot-snapshots-readers.md).
