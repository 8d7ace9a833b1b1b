# Backups of volumes

A snapshot lies on its volume's own servers. The manual's way out of the cluster was `dd` or `nbdcopy` to one file: always the whole volume, with room for
two, no checksums, and nothing to tell a half image from a whole one. A backup must cost what changed, go on after an interruption, and never look whole unless it is.

## The format

Three were weighed. Only the last was built, so the figures here are computed.

| | 1,000 scattered 4 KiB writes store | deleting the oldest | a restore reads |
|---|---|---|---|
| Fixed chunks of 4 MiB, named by content | 4 GiB | A sweep, which races with any backup that finds a chunk already there | The data |
| A chain of differences | 4 MiB | Needs a merge, or a new full backup | Every difference |
| Packs of changed extents, and a whole index for each GiB that changed | 4 MiB, and about 20 KiB for each such GiB | A sweep | The data, and the dead parts of its packs |

One flat list of extents would be about 250 MB for each backup of 12 TB, so the manifest names an index for each GiB, and an unchanged one is shared.
Objects lie in a folder for their segment. So every step needs memory for only one segment, and one listing tells a run both what it stored before an
interruption and what its base has lost. It copies that again. The price is two questions to the place for each GiB of data, even if nothing changed.

A pack with one live block would stay for ever. So once under a quarter is live, the rest is copied again. That bounds the room at four times the data, and the
extra copying at a third of what changed. With a half, overwriting 5 MiB of a pack would have stored 8.

## No locks

Locks in a bucket need conditional writes, which not every server has, and a clock to break a dead one. `internal/backup/doc.go` has the three rules that replace them.

- The first idea was a manifest that is written last, and nothing else. But deleting an unfinished backup sweeps its packs, and its run may be alive and then write that manifest.
  A tombstone would have to stay for ever. Instead a backup is whole only with the record that it began with, which nobody writes twice.
- Backups are ordered by a counter and by snapshots' IDs, never by time. An origin is a cluster and a volume's ID. A base must have the same origin, and its snapshot must still exist with the same ID and time.
- A second `create` joins the first's unfinished backup, since it cannot tell a running one from a dead one. Objects are named by content, so both store the same.
  Then it makes its own: finishing Monday's backup on Tuesday must not pass for Tuesday's.
- A record that cannot be read stops every sweep, and a bad index stops its segment's. `prune` deletes nothing if the latest backup lacks an object.

## The way to the data

The plan was an ordinary NBD client. That needs a gateway's NBD address, which `cluster.toml` lacks, and its own reconnection. It also names snapshots only by name.
Instead the command has an `attach` inside it, with no socket. It gets the same map that the NBD context is made from, changes gateways unseen, and checks the export's serial
against the cluster, volume and snapshot that the managers named. The price is that the data always crosses an encrypted link.

## Restore

A flag on the volume would have needed a place in the log, the catalogs, the gateways and the restore of the managers. Instead the volume is filled under another name, with one writer on its
list, and is then deleted and undeleted under its own. `trash-for` may be a second, so the deletion asks for a day.

Nothing records a restore's progress. A second run reads what the volume has, and fetches a pack unless that matches its checksum. So it also undoes whatever was written in between.
A pack that is partly overwritten cannot be checked so, and is fetched again.

## S3

`minio-go` is one client for Amazon and the others. There is no default endpoint and no search for credentials, so a forgotten variable sends nothing anywhere.
Its listing ends silently when its context does, which a sweep would have taken for an empty place. Uploads carry `Content-MD5`; the test has a proxy bend one, and SeaweedFS refuses it.

## What is not built

- Compression, encryption, a limit on the rate, pruning by age, and the credentials of a cloud's machine roles.
- Nothing tells `status` or an alert that backups have stopped. If a place is given up, its last `backup-…` snapshot stays until an operator deletes it.
- An incremental trusts a shared pack that has the right size. `verify` finds rot, but only `--full` mends it.
- A folder keeps its empty segments' folders. Only SeaweedFS was tried, over HTTP.
