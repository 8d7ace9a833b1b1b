# A spent quota gave EIO

**Found by** an independent tester (a model), by checking what the code assumes of Linux.

**How it showed.** With a user's quota of 150 MiB, the 148th MiB got `EIO`, and `status` called the disks hung.

**Cause.** The store admits writes by `statfs`, which does not show a user's or a group's quota. So it accepted a write, and then waited for room.

**Fix.** Free and total room are narrowed to those quotas, read with `quotactl_fd`. A spent quota is then a full disk like any other.

**Test.** `TestQuotaNarrowsTheRoom` checks the arithmetic only, since not every kernel has quotas. I ran the tester's case once on Linux 6.12 in a guest:
the 119th MiB got `ENOSPC`, and a read and a trim were served.

**Cost.** Where quotas are on when the server starts, two more system calls each time that the free room is read. Before Linux 5.14 the call does not exist, and `capacity` must be set below the quota.
