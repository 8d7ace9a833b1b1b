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
- Backups are ordered by a counter, [their history](../bugs/restore/new-backups-passed-for-the-oldest.md) and snapshots' IDs, never by time. An origin is a cluster and a volume's ID. A base must have the same origin, and its snapshot must still exist with the same ID and time.
- A second `create` joins the first's unfinished backup, since it cannot tell a running one from a dead one. Objects are named by content, so both store the same.
  Then it makes its own: finishing Monday's backup on Tuesday must not pass for Tuesday's.
- An unfinished backup whose snapshot gives `EIO` used to hold up all later ones. It is now passed over. The first such stays until it is pruned, since `use-aside` may bring its data back.
  Later ones are deleted, so there are at most two. Any other failure still ends the run: a place that is out of order must not cause a second full copy.
- A record that cannot be read stops every sweep, and a bad index stops its segment's. `prune` deletes nothing if the latest backup lacks an object.

## The way to the data

The plan was an ordinary NBD client. That needs a gateway's NBD address, which `cluster.toml` lacks, and its own reconnection. It also names snapshots only by name.
Instead the command has an `attach` inside it, with no socket. It gets the same map that the NBD context is made from, changes gateways unseen, and checks the export's serial
against the cluster, volume and snapshot that the managers named. The price is that the data always crosses an encrypted link.

## Restore

A flag on the volume would have needed a place in the log, the catalogs, the gateways and the restore of the managers. Instead the volume is filled under another name, with one writer on its
list, and is then [renamed](rename.md). The rename also sets its final lists. When that was a step of its own, a second restore to the same name could close the volume again in between.

Nothing records a restore's progress. A second run reads what the volume has, and fetches a pack unless that matches its checksum. So it also undoes whatever was written in between.
A pack that is partly overwritten cannot be checked so, and is fetched again.

## S3

`minio-go` is one client for Amazon and the others. There is no default endpoint and no search for credentials, so a forgotten variable sends nothing anywhere.
Its listing ends silently when its context does, which a sweep would have taken for an empty place. Uploads carry `Content-MD5`; the test has a proxy bend one, and SeaweedFS refuses it.

## Speed

The target was 80% of `nbdcopy --flush`. Each cell has three runs of 1 GiB of random data, in seconds, taken in turn. The lab's five nodes and the client shared two cores and one disk,
on a Xeon whose load was 100 to 400. So only the large differences mean much.

| | out | its own CPU | back in | its own CPU |
|---|---|---|---|---|
| `nbdcopy`, on plain NBD | 1.32, 1.39, 1.42 | 0.8 | 3.77, 4.39, 3.17 | 0.6 |
| `nbdcopy`, through `attach` | 2.14, 1.74, 1.74 | 0.8 | | |
| With SHA-256 | 2.71, 3.01, 2.74 | 2.7 | 4.08, 3.67, 3.95 | 2.3 |
| With XXH3 instead | 2.18, 1.91, 2.26 | 1.8 | 3.35, 2.74, 2.70 | 1.5 |
| And `O_DIRECT` | 2.39, 2.35, 2.35 | 1.2 | 2.79, 2.83, 3.16 | 1.1 |

SHA-256 was chosen so that `sha256sum` could check a file, and was two fifths of the profile. No record is signed, so it proved no more than XXH3 does. A writer can make two packs with one XXH3,
so a pack's name gained its offset. The commit before b2ea178c has the first form.

`O_DIRECT` saved a third of the CPU and no time, since the limit had moved to the disk: `dd` takes 1.29 s to write a GiB there and 0.77 s to read it. A second round confirmed that.

| out | to the lab's disk | to RAM |
|---|---|---|
| `nbdcopy`, on plain NBD | 1.27, 1.42, 1.23 | 1.39, 1.20, 1.25 |
| `nbdcopy`, through `attach` | 1.89, 1.46, 1.46 | 1.60, 1.48, 1.51 |
| A backup | 1.77, 1.96, 1.96 | 1.42, 1.60, 1.66 |
| With twice as much in flight | 2.05, 2.14, 2.05 | |
| Reading back 8 MiB at once, not 1 | 1.97, 2.28, 2.21 | |
| Not reading back | 1.44, 1.60, 1.58 | 1.43, 1.49, 1.47 |

So a restore meets the target, and **a backup misses it**: 59 to 65% of plain `nbdcopy` on one disk, and 78% to RAM. It reaches 80% only without reading back. That check stays on, since
otherwise only a restore finds a disk that loses writes; `--no-read-back` turns it off.

A third round looked for headroom, with five runs each in turn, on three cores at a load of about 65. It found none. The ranges are in seconds.

| out, to the lab's disk | |
|---|---|
| `nbdcopy`, on plain NBD (15 runs) | 0.94 to 1.37, median 1.10 |
| A backup (15 runs) | 1.40 to 2.11, median 1.71 |
| With 6 packs at once, or 32, not 12 | 1.57 to 2.03, and 1.59 to 2.00 |
| With 8 MiB asked for at once, not 32 | 1.69 to 2.14 |
| Without the two syncs of parent folders for each pack | 1.57 to 2.28 |
| Eight `dd`s that only write a GiB of zeros, directly (3 runs) | 1.15 to 1.25 |
| The same, reading each file back | 1.79 to 2.08 |

So a backup takes no longer than `dd` does for the same writing and reading on this disk, and `nbdcopy` does only the writing. Of its 1.3 s of CPU, the comparison is 17%, the copy into packs 12%, the cipher 11% and XXH3 10%.

With SeaweedFS on the same two cores, a backup took 9.9, 9.3 and 9.3 s, and a restore 4.3, 3.8 and 4.3. The server used about 13 s of CPU for each pair. The backup used 3.7, against 1.2 for a folder, presumably for MD5.

After 20,000 random writes of 4 KiB to 1.5 GiB, an incremental stored those 78 MiB and 1.4 MiB of indexes, in 1.7 s. A volume of 16 TiB with 3 MiB of data takes 5 s each way, for a map of each GiB.

## Tests

Random histories stop commands at random calls, and restore every backup that looks whole after each step. Another test holds each command before each of its calls, while every other runs from start to end.
Of eight planted bugs, three were missed at first: sharing with a base that a sweep has condemned, which needs both commands held; a volume that grows during its snapshot; and an
unfinished backup that has lost a pack. Each now has a test. Seven lines of Python that follow the manual's recipe restored a pruned chain exactly.

## What is not built

- One map could cover many empty segments. Nothing was measured on separate machines.
- Compression, encryption, a limit on the rate, pruning by age, and the credentials of a cloud's machine roles.
- Nothing tells `status` or an alert that backups have stopped. If a place is given up, its last `backup-…` snapshot stays until an operator deletes it.
- An incremental trusts a shared pack that has the right size. `verify` finds rot, but only `--full` mends it.
- A folder keeps its empty segments' folders. Only SeaweedFS was tried, over HTTP and behind a proxy for HTTPS.
- A volume with one unreadable block cannot be backed up until that is written again. The format needs a way to say that a range is lost.
- A unit whose empty or half-filled copy was accepted calls all its blocks changed for good, so each incremental copies it whole.
- The loser of two restores to one name says that its volume is missing or closed to it, and not that it has lost. Run again, it says that the name is taken.
