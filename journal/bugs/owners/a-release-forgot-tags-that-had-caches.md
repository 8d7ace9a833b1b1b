# A release forgot tags that had caches

**Found by** two testers (models). One showed the first case with QEMU, and they listed the other two as leads.

**How it showed.** After `volume release --no-bar`, a client overwrote a colleague's data from its old cache.

| case | cause | fix |
| --- | --- | --- |
| A guest with a tag on `attach`'s socket ran and was saved while the command waited at its question. | Only a new record told a release that a client had run since. A known tag gets none, and its process's record goes at the clean disconnect. | A tag's handshake, a process's end and a refused handshake each mark the records that they concern (`noteRunning`). |
| A workstation crashed with one guest running and others saved. | The release of a volume in use kept only *other* hosts' socket tags. Saved memory outlasts a crash. | It keeps every socket's tags, and tags that disconnected cleanly over TCP (`mayBeSaved`). |
| An outdated tag was connected, with a read-only export. | The log lists no read-only connection, so the tag counted as having none. | The leader asks the gateways, and takes such clients off the list that the operator confirmed (`SpareConnected`). |

The first two need level 9. The third uses fields that level 8 has, so it holds during an upgrade too.

**A wrong guess.** The tester proposed to mark the tag as it connects. That misses a guest which was already running when the volume was shown, had not written, and was saved during the question. Hence the mark at a process's end.

**Not built.** Listing read-only NBD connections as iSCSI's viewers are listed. Such a record ends at the clean disconnect, so the forgotten tag could write one reconnection later.

**Cost.** A gateway knows only that an `attach` has some client, so that keeps all of its host's outdated tags. A tag that disconnected cleanly needs a second release, of the idle volume.

**Tests.** `sim/owners/release_tags_test.go`. Two older stories relied on the forgetting. One now disconnects its outdated tool before the release, and in the other the colleague takes a new tag.
