# Shedding blocks to an archive

## The problem

An [archive](archives.md) saves space only when a volume's units drop the blocks that it has. That destroys data on purpose, and the store reads what it lacks as zeros.
So a mistake is silent. The rules were modelled first, in `model/shed.pml` and `model/shed_copies.pml`.

## The rules

A unit names the archive as its **base**, and reads the holes of its layer 0 from it, as a clone reads its parent. `Shed` makes such a hole, and `Fill` ends one.
No step changes what a read returns, so any may stop, repeat or come late. Each rule was taken out of its model in turn, and the search then found an error.

| rule | the defect that takes it out |
| --- | --- |
| A base is taken, and blocks are shed, only while the snapshot's layer lies directly on layer 0 | `NO_DIRECT` |
| And not while that layer merges | `NO_MERGING` |
| A reply names the base that its holes belong to | `UNNAMED_REPLY` |
| A `Fill` names its base, and does nothing under another | `UNNAMED_FILL` |
| So does a `Shed` | `UNNAMED_SHED` |
| A flattening first closes shedding, for good | `NO_CLOSE` |
| The table keeps the highest archive that it has taken or refused | `NO_HIGHEST` |
| An archive goes only when the unit never will need it | `ABSENT_IS_FREE` |
| Above a base, a trim or a merge leaves zeros, and no hole | `TRIM_TO_HOLE` |
| A copy that is refilled gets the base before it loses a chunk | `OWN_TABLE` |
| It keeps its own base meanwhile, if the primary has none | `PRIMARYS_TABLE` |
| An archive is not released while a copy is stale | `STALE_RELEASE` |
| Accepting a copy that needs a released archive takes the release back | `NO_REJOIN` |

Eight defences were also taken out of the code, one at a time. The simulations caught seven, and the eighth after its test was made to keep the gateway from hearing any news.

## Where it differs from the plan

**Each row is compared again just before it goes.** The plan accepted a comparison up to `scrub-every` old, if the servers knew of no bad block. But they know only what they have read.
With one block rotted in four shards after the comparison, that rule shed the last good copy (`TestNothingIsShedToAnArchiveThatIsHarmedAfterItsCheck`).
The second comparison also needs no dates, and no rule for restores. It costs 2.4 reads of the data: 500 MiB took 4 s to encode and compare in a lab, and 2 s more to shed.

**No call takes a base out of the table.** The first model had one, and an argued hazard: it could reach an accepted copy that still had holes, which would then read as zeros.
A flattened unit keeps the name, as a flattened clone keeps its reach. With no hole, nothing shows through.

**Whether an archive replaces the copies never changes,** and is in every shard's label. A flag in the log could be forgotten by restored managers, who would then let the archive be deleted.
The cost is that an archive made with `--keep-copies` must be made again in order to shed.

**The leader sends `Shed`, and not a gateway.** It must ask the shards' servers and check the racks anyway, and the data path gains no operation.

**The table stays open after shedding.** Closed, it would look to restored managers like a flattening.

**A unit names its base by the archive's random key.** Two histories of the log can give out one ID.

## A gateway that is behind

A clone's gateway knows of the parent from the volume's first record. A base comes later, so a gateway that slept could take a unit's list of holes for data, or give `EIO`.
Watching every answer would have cost each read of each volume a closure, and the passing on of sealed data. Instead a request says that its sender can read bases.
A unit refuses any other that meets a hole, and names the key. The gateway then repeats it, and waits for the record.

## Mistakes

- **A flattening could free a volume from the only holder of its data.** After both copies of a shed unit were lost and the loss accepted, `Fill` passed over the lost chunks, as it does for a clone.
  The flattening ended having copied nothing, and the archive could be destroyed. An independent test found it. I had tested that the archive survived that loss, and not what an operator would do next.
- A copy that had shed everything counted as empty, so a restore would not have set it aside. Reading the uses of that flag found it.
- A restore with no catalogs lacks the snapshot until the units have shown it. The leader took that for a lost snapshot, and called a half-shed volume finished.
- A backup's map from a unit's beginning would have called shed blocks unchanged.

## Archiving again

A second archive is of the volume as it reads, so it needs no chain. Every unit must take it as its base, even one with nothing to shed, before the first is released.
A unit that never had a base only refuses the first, or its empty space would be read from shards.

The policy counts stored bytes, and not trims. Above a base, a trim of empty space leaves a mark, so a weekly `fstrim` would have looked like a rewrite of the whole volume.
It goes by the time of day, since a wrong clock can only archive early or late.

## The independent test

Besides the fault above, it found that `status` counted no unit as unavailable while four shards were away. On the fixes it found no wrong data:
in 162 simulated seeds of any command at any stage, 100 more with replacements and policies, and 354,000 checked requests on real processes.
It did not try full disks, or [salvage](salvaging-a-shard.md).

## What is left

- A small read of shed data takes two calls, one after the other. See [the figures](reading-round-a-shard.md#the-cost-of-a-healthy-read).
- An archive maps its holes by whole chunks, so a trimmed block within one is mapped as data once it is shed.
- A flattening is not paced, and sheds nothing again once it has begun.
- A verdict names the volumes whose units it touches, and not those whose shards it does.

## Withdrawn

Shedding, `archive policy` and store format 6 were never released. They are whole in e2fa41f6, and at level 9 in ea42f4e5.
A new tester (a model) then had about 25 minutes of a working machine with them, and made four finds on real processes:

| find | cause |
| --- | --- |
| **A flattening freed the archive that had a block's last good copy,** and `archive delete` destroyed it (4 runs of 4). | One server was away, and a block that had been copied back rotted on the other. The release looked at stale copies, and not at missing blocks. |
| A flattening filled its own two servers in a cluster that was 46% full, and 25 of 60 writes to another volume got `ENOSPC`. It could not be undone. | The allocator gives shed space away, and the check for room looked only at the cluster's total. |
| A volume shed its copies to four servers in maintenance, whose reboot gave `EIO`. | The guard of `maintenance on` passes over sets that are still encoding, and shedding did not look at maintenance. |
| `recover` said that every unit was served, while a shed volume gave `EIO`. | Only `status` counted the units whose shards were away. |

Each could be fixed in a few lines. We withdrew the whole instead, since all four are of one kind: a unit's data then rests on servers that its record does not name, and
every guard must learn of that, one at a time. Deputies had just shown how many guards there are. The tester had also not reached hung disks, power cuts or a second archive, and a released format cannot be taken back.
Shedding should return only once [the table of duties](../../internal/control/placement/duties.go) covers a unit's base, and the way back has its space reserved.

The salvage of shards stays, as does the advice to clone the archive of a damaged volume.
