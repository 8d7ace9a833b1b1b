# What a restore believes

[Accepted losses](accepted-losses.md#what-a-restore-can-know) says why each server keeps a catalog. Two kinds of fact were missing from it.

## Destroyed volumes

A catalog listed the last 4,096 deletions of volumes that its server held. Destroying 4,400 volumes after a backup brought 304 back,
and they read as zeros. A longer list would not have cured it: a server that is away during a deletion gets a full delta, which
named no deletions at all.

- **Take a volume that no disk lists for destroyed.** That needs no new data. But one server that was away still lists it, and then its
  copy, which may be stale, is served beside units that read as zeros.
- **List the live volumes.** Every server would have to hear of every creation.
- **Keep the destroyed IDs as spans** (chosen). IDs are given out in order, so the spans are the gaps between live volumes, and never outnumber
  them by more than one. The log works them out for a full delta, and stores nothing new. Every server already heard of every deletion, so the
  newest catalog speaks for all.

The spans also cover the IDs that a restore skips, and a disk that was left out of that restore may hold a volume with such an ID. So
they say nothing of a description from before the last restore. A deletion still never removes a volume that has data left.

## Old disks

A join refuses a disk that lacks its server's last start. A restore did not look, so an only copy that had been put back was served
unless a floor happened to show it. Now the catalogs name each server's last start, and say whether it was down.

The old disk cannot say which units it later held alone. So once any disk is old, each unit needs a current copy on a server that is neither
old nor was down. That can make a unit wait needlessly, but only when the managers' log and a server's disk were lost together.

A disk that is put back within one start is caught as always: by the floor, or by a gateway that ran on.
