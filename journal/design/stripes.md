# Stripes

A volume's units were each one range of it, so a clip lived on one server. On ports of 10 MiB/s, ten readers of one range got 10 MiB/s from 3, 12 or 30 servers.

## The map

`cluster.Layout` deals runs of bytes over a group of units, and starts the next group when that is full.

| option | why not, or why |
| --- | --- |
| Units of a few MiB | They gave one reader 131 MiB/s from 30 servers. But 2 TB would be more records than a cluster may have. |
| One stripe over all of a volume's units | Growth would move every byte, or need a list of segments that a restore must also find. |
| A hash of each run's number | A range of the volume would be scattered within each unit, so a trim takes a write for each run. |
| Reads from both copies | Twice one port at best, and nothing for writes or for filling evenly. |
| **Groups of a fixed width** | Three numbers, none of which depends on the size. Servers need none of them to serve. |

Two properties keep the rest small. A range of the volume is one range in each unit, so a trim or a block status takes one piece for each unit: a trim of 2 GiB is 12 writes and not 2,048.
A chunk is one range of the volume, so a kept file is still put back with one `dd`. Snapshots are layers of units, and needed nothing.

A default unit is cut so that the volume fills whole groups. A constant 32 GiB was the other choice, and lets a small volume grow with no new units. But then
`unit_size` times the units no longer comes near the size, which programs may assume. Volumes under 192 MiB get no stripes: their units of 16 MiB are short runs already.

The compiler found the one dangerous place. The check for units that lack a sibling's fence took a write's units to be those from its first byte's to its last's, which is false once a write wraps round a group.

## Restores

A catalog has the stripe with the other sizes, and a striped volume is in the catalogs of up to 24 servers. With no catalog:

- **Growth** was inferred from the last unit alone. A striped volume can grow in its first unit only, and the restore would then cut that data off. Every unit's end now counts.
- **`volume recover`** took the unit size from the volume's size. The default now depends on the release and on the servers, and the data does not show its layout. So the operator must state it, and the refusal names both usual ones.
  Sizes of units are printed exactly, since "31 GiB" typed back would serve the wrong bytes. Keeping the layout in each unit's store would spare the question, and is not built.
