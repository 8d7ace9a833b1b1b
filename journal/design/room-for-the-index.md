# Room for the index

The store counted only bytes of data. Independent testers (models) showed that ops with no data could [hang it](../bugs/store/trimming-a-clone-hung-full-servers.md),
[fill it](../bugs/store/an-empty-clone-filled-servers.md) or [stall it](../bugs/store/a-rollback-stalled-its-neighbours.md). Now `store/cost.go` prices each such op before it is queued: in room, and in visits to chunks.

| option | outcome |
| --- | --- |
| Refuse every trim that adds an entry, once a server is full | Not built. Every trim of a volume with a snapshot adds some, and the manual promises that trims go on. They may use three quarters of the margin instead, and leave the rest to merges. |
| Price a trim by its length | Not built. A thousand trims of 4 GiB of empty space, in flight at once, would promise 1.3 GB and make a server full for nothing. The price comes from the index. |
| Make no entry where the layer below is zeroed already | Not built. It changes what an op does, so old journals would replay differently, and the lists of changed blocks would change. |
| Runs: adjacent blank chunks of one version share an entry | Built. The length takes the place of the salt, which a chunk with no slot does not use. No op changes its meaning, so RAM has runs at every level. Only saving them needs format 5. |
| Let a hung store take format 5 before the level allows it | Not built: the server could then not go back. It puts its checkpoint off instead, which works at level 6. |
| Estimate whether a checkpoint fits | Not built. Too low an estimate hangs the store at every start, and too high a one puts off a checkpoint that would fit. The store encodes the changes and counts them, but only when no room is available. |

The reserve is four times the index, less what its files and the ballast have: on a full disk two files take turns, and each grows to twice its content.
For full chunks the ballast covers that, so nothing changes for them. By arithmetic, a store of lone 4 KiB blocks is full about 4% sooner.

A follower says that trims still fit with a new bit in its replies. The bit says "yes", so that the silence of an earlier release means "no". It needs no level, since that release ignores it.

What is not bounded: a start sets each chunk of a run in turn, and a move or a merge handles them one at a time. So those take time by the MiB trimmed, though no room.
