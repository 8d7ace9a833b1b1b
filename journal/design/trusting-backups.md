# Backups that can be trusted: watched, encrypted and archived

## The problem

A trial as an administrator would not make the cluster the only home of masters. Three backups failed and nothing in `status` or the
metrics said so. A film's header was legible in S3. 2.4 PB costs $662,000 a year in S3's standard class and $29,000 in its deepest,
but nothing could store there or recall, and archiving `data/` made the next backup send all 33 MiB again for a change of 1.

## Who raises the alarm

| option | result |
|---|---|
| A scheduler in the managers | They would need the bucket's keys, and the data would cross them. Not built. |
| The timer's own failure | A dead host reports nothing. |
| Infer it from the `backup-…` snapshot | An unfinished backup has one too. |
| **`create` reports to the log, and the leader compares ages** | Chosen. The entry takes no epoch, so no node hears of it. |

The design kept one time for each volume. That is wrong for the usual set-up of a near and a far place: each night's success nearby hides the
failures far away. The log keeps up to eight places for a volume. A failure is shown with no expectation at all, for two days, so a mistyped
place clears itself. The packaged service repeats `expect` before each run, which also mends what a restore of the managers forgets.

## Encryption

Each pack is one age file, named by its ciphertext's checksum, so nothing but a restore needs a secret.

A plain restore skips a pack that the volume already has, by comparing checksums. For an encrypted one that would need a checksum of the
plain data in the index, with which a reader of the bucket could confirm a guess at any small pack. So a resumed restore fetches everything
again. A checksum inside the ciphertext, fetched by a ranged read, would mend that, and was not built.

Plain backups keep version 1, so the last release still restores them.

512 MiB of random data between a lab and a directory in memory, three times each, on four shared cores:

| | seconds | the command's CPU seconds |
|---|---|---|
| `create`, plain | 1.23 to 1.30 | 1.34 to 1.42 |
| `create`, encrypted | 1.17 to 1.38 | 1.74 to 2.11 |
| `restore`, plain | 1.29 to 1.61 | 0.88 to 0.97 |
| `restore`, encrypted | 1.29 to 1.78 | 1.39 to 1.66 |

So encryption costs about one CPU second for each GiB, no time that these runs can show, and 0.03% more space.

## Archive classes

`--storage-class` applies only to packs, and no other command reads packs. The harder case is the bucket's own rule, which can match only
a prefix, while indexes lie among the packs.

| option | result |
|---|---|
| Move the indexes | A new format for plain backups, and a sweep that knows two. |
| Cache them on the backup host | State outside the place, lost with that host. |
| **A spare of each index outside `data/`** | Chosen. One more small object for each GiB, and the last release ignores it. |

With no spare, as for a base from the last release, `create` refuses and names `recall` and `--full`. It used to send everything again with a note.
One exception stays: the last quarter of a pack that has been overwritten is sent again, which costs at most a third of what changed.

A recall asks by reading one byte, since servers name classes in different headers but refuse reads alike. While it waits it asks for one object,
at pauses that double to five minutes: a wait of 12 hours costs about 150 requests besides the passes over every pack.
No real archive class was used. The tests play one as S3's reference describes it, in front of a real S3 server.

## A restore's settings

Limits and the schedule of snapshots come back, once the data is whole. The schedule's lock does not: a trial restore would then be
undeletable for as long as the lock. The command prints how to set it.
