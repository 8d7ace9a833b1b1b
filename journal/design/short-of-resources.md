# Shortages, full disks and missing disks

## The problem

Four things that are no failure of a disk were treated as one.

- Idle connections to the health port took a server's last descriptors. A checkpoint could not open a file, and the store stopped for good.
- A loop device failed some writes and was then mended. On ext4 and on XFS the server needed 9 starts, one for each data file and one more.
- Another program filled a secondary's 320 MiB file system (tmpfs, ext4 and XFS). Every overwrite gave `ENOSPC`, and the
  next large write put the unit on one copy, the full one, until a resync. In simulation, a trim that ended inside a hole failed too.
- A bare mount point looks like a new disk, so the cluster refilled it.

## What was chosen

**Errors.** One predicate, `disk.Passing`, names the shortages, and the step is repeated. A sync's error has a type of its own, so no errno
makes it pass. Ports close their oldest unproven connection, since refusing new ones would let idle sockets lock real clients out.

**Restarts.** Linux keeps a write error for each file until a sync has reported it. A start syncs each file, ignores the result, and
evicts what the replay is about to write. With that, one start was enough on both file systems. The eviction is a precaution
against pages that are cached but not on the disk: no trial was seen to need it.

**Overwrites** were refused below the floor, because a checkpoint needed room. Now it needs none. The steps, with a
program that took every free byte each 10 ms, on tmpfs with 1 MiB of ballast:

| checkpoint | result |
| --- | --- |
| Before | No overwrite succeeds. |
| The manifest swaps with a spare, the index grows by 64 KiB, the ballast is cut by 128 KiB | `ENOSPC` after about 29,000 overwrites: each rewrite of the index gave its old file away. |
| The old index file is also kept and reused | 56,000 overwrites, no error, and the ballast stays at 896 KiB. |

**Writes onto holes.** A secondary's last word on its room could be hours old. It now holds for 200 ms, and after that a write
over 256 KiB waits for one round trip. The first version answered `Busy` meanwhile. That passed the tests, but a gateway whose
retry takes over 200 ms would never have got through, so the write now waits at the primary. Smaller writes go unasked, and
the secondary takes them from its floor and ballast.

A race remains: a disk that loses its whole margin within 200 ms, with more in flight than the ballast holds. The secondary then
refuses, and the unit is on one copy until the write has been taken back. Closing that needs room reserved for every write in flight.

**Mounts.** Each start notes the mount point outside the folder, and `/etc/fstab` covers the first start.

## Turned down, on paper

| option | why not |
| --- | --- |
| Keep spare descriptors, and close one before each open | Any accept loop can take it first. |
| Evict all of the data files at each start | Every restart would begin with a cold cache. |
| Hold the whole floor as ballast | A lab's servers share one file system, and would take 64 MiB each. |
| Demand a mount point, or a format command | A step for everyone, and folders on the root file system are legitimate. |
| Let the log remember the mount | It does not cover managers, and `--check` would need a quorum. |
| Remember the file system's UUID | A replaced disk would need a command. |
