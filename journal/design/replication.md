# Keeping two copies equal

## The problem

After a role swap, a crash or a half-failed write, the two copies of a unit may differ by the writes that were in
flight. A returning copy differs by everything since it left, a move's target by everything, and a disk that was put back
from a snapshot by an unknown amount. Each case must end with equal data *and* an equal table of write numbers, or a
re-sent write is either lost or applied twice.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| A dirty bitmap on the primary, and a list of writes in flight on both | Three mechanisms, for three of the four cases. A bitmap knows nothing of an old disk, and must be synced before the write that it covers. |
| Mend the lower copy in place, while the log still counts both | Cannot be made safe in steps. If the table goes first and the other server dies, a re-sent write is acknowledged as a duplicate whose data never arrived. If the data goes first, it is applied twice, perhaps over another writer's. One transaction would have to hold everything in flight, which can be hundreds of MiB. |
| Compare checksums of the data | Reads 2 TB to find 4 KiB, and 32 bits are too few to prove equality. |
| **A version on each chunk, and no mending in place** | Chosen. |

Each write stamps its 1 MiB chunk with a unique version, and each 1 GiB region keeps a running digest of those. Finding what
differs takes one round trip plus one for each differing region, and reads no data. Two current copies that differ at all
go through the log: the higher becomes the only current one, and the other is resynced like any stale copy. So a resync, a
move, a resumed move, a reconciliation and an old disk are one piece of code (the package `resync`).

## What it costs, and what was done about it

- **A swap under load would put units on one copy for a moment.** So the old primary finishes its writes and closes its
  session, and the new one waits up to 50 ms for that. In the simulation, a server cut that runs through its swaps
  and moves under load now needs no approval at all (`TestSwapsAndMovesKeepTwoCopies`).
- **A 4 KiB write would cost 1 MiB to resync.** A primary that is alone remembers, in memory only, which blocks changed
  since which version. Ten scattered blocks cost ten blocks, plus at most one whole chunk for the write that was in flight.
  After a restart it falls back to whole chunks.
- 16 MiB of RAM for each TiB stored.

## Giving up an approval

The starting design had the primary *durably* give up its degraded-write approval before reporting a copy caught up.
That fails on an old disk, which remembers no such thing. Instead each start of a server is an entry in the log, and the
log refuses requests from earlier starts. Nothing needs to be on disk. Taking that rule out of the SPIN model
(`NO_JOINED`) loses an acknowledged write.

## Who picks the survivor

At first the managers were to degrade all of a dead server's units in one entry. But they cannot know whether the other copy
has just restarted on an old disk, short of logging a flag for every unit at every restart. So a copy asks for itself, and only
once it has been compared. The leader gathers the requests that wait on one round of witnesses into one entry.

## Wrong guesses

- **A failed fsync seemed a safe exception**, so the log degraded onto the partner by itself. Seed 638 of the first 1,280
  showed otherwise: the partner had restarted on an old disk and was rightly waiting, the good disk then failed a sync,
  and the log handed the unit to the old one. The gateway that could have objected had restarted. Clients read stale data while
  the newer data sat on the failed disk. Now a failed disk only invites the survivors to ask.
- **Forwarded writes carried the primary's head** to a half-filled copy, which could then have won a comparison. Found by
  reading, while backup and restore were being written. An unsealed copy now has no head.
- **A `down` verdict was taken at its word.** It outlasts the fault by a window, so a server that had just rejoined was
  dropped again 4 ms later. A survivor now probes first, for 20 ms.
- **A follower's "my disk is full" never aged**, so the first write after space came back failed.

## The model

`model/unit.pml` has three servers, two writes, one restart on any earlier disk, and late or lost requests. With four
epochs it has 4.2 million states (9 s), and with five 33 million (79 s). Neither has an error. Each of six defences, taken out,
gives one. The first version stored the epoch of each outstanding request, and passed 80 million states without finishing. Dropping
requests that could no longer commit made it tractable. The model takes the witnesses of an only copy as right, and has no writer table.
