# A release forgot more than it showed

**Problem.** `volume release --no-bar` has two meanings. On a volume with an owner it ends that owner, and keeps saved
guests out. On a free volume it forgets every client with no connection. The log chose between them by whether the
volume had an owner as the entry was applied. A saved guest that is forgotten can resume, and overwrite a colleague's
work from its old cache. That happened in four ways:

| history | why the guest was forgotten |
| --- | --- |
| The volume is shared. | A shared volume never has an owner. |
| The owner disconnects while the command waits at its question. | The volume was free by then. |
| A guest starts and is saved while the command waits at its question. | The command forgot clients that it had not shown. |
| The managers were restored, and the guest's tag had been hashed, being older than 32 other outdated tags. | No catalog names a hashed tag. Only the restore's record of unknown clients kept it out, and every release deleted that. |

The first two were found on real processes, and the last was seen there once. The third came from reading the rule.

**Fix.** The wider meaning needs the volume to be idle both as it was shown and as the entry is applied, with no
client listed in between (`placement/forgetting.go`). The command sends back the `in_use` that it was shown. A shared
volume is in use while a writer has neither disconnected cleanly nor been released. A catalog now says when it names
every outdated guest, and the restore's record outlasts the release of a volume in use unless it did.

An independent tester (a model) then found a fifth history. A guest that the command had listed ran again during the
question, and was saved. Its identity had been shown, so it was forgotten. The command now also sends back
`last_client`, a generation that no client had passed, and the release keeps any client that has passed it since.
A record's own generation would miss a guest that only reads, since a lost connection's record is merged into the earlier
one. So from level 8 a record also keeps its newest generation. One mark for the whole volume was built first: any new
connection made the release forget nobody. An existing test refused that, since the colleague whom the operator had
meant to clear stayed read-only.

**Options that lost.**

- *A shared volume is in use while the release has anybody to take it from.* A guest that is kept counts as such a
  client, so no release could ever have forgotten it, and a full client table would have stayed full.
- *Refuse if anything has changed.* A script that tries again would then get the wider meaning, which is the loss.
- *Always keep the restore's record while the volume is in use.* This was built, and three existing tests refused it: a
  crashed guest or a released owner would have needed two releases after every restore.

**Level 7** cannot carry the limit, since released entries must keep their effect. The leader refuses such a release
there, and names the way round: a release with a bar, and then `readmit`. An owner that leaves in the milliseconds
between that check and the entry is still missed until the upgrade is finished. So is the fourth history, if the owner has no tag. At first the
leader refused that too, but it cannot tell there whether a guest is hidden, so it refused the manual's own step after
every restore. `TestWhatTheReleasesStoredOpensWhole` caught that. Dropping the refusal reopened the loss, as an independent
tester (a model) showed with QEMU. It is now waived only for an owner with no tag, whose address no other command readmits.

**Cost.** After a restore that lost hashed tags, or from catalogs of level 7, a volume in use needs a second release.

**Tests.** `sim/owners/release_guests_test.go` and `TestAReleaseFromAnOwnerKeepsAGuestThatARestoreCouldNotName`. All
fail without the fix.
