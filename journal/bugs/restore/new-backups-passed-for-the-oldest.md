# A volume's new backups passed for the oldest

A volume's backups were ordered by their snapshots' IDs, so that a late copy of an old snapshot would not be the latest. Those IDs are epochs, which rise only within one history.

**How it showed.** A stopped lab's folder was copied. The lab was restarted, made two backups, and was put back. Its epoch was then 13 million, and those backups' 34 million.
The next backup was whole, but `restore` gave the earlier data without a word, and `prune --keep 2` deleted the new one. So it would have each night. A restore from a rival history's disks can lower the epoch too.

**The fix.** A record has a `history`, which orders backups before their IDs do. It rises when the place's latest snapshot is beyond the cluster's epoch, which is read after the listing.

- The time of the snapshot would have been simpler, but one clock in the future then does the same harm.
- As part of the origin, it would have made the next backup full, and left the last common snapshot for ever.
- What remains: a snapshot that is taken while the cluster is behind, and first copied once it has caught up, still sorts as older. The next does not.

The same round of tests found two smaller faults. A later copy of an old snapshot hid damage to the latest backup from `restore`.
And a `prune` that was killed between a backup's two records left a damaged one, at which every later `prune` failed. It now deletes damaged backups that are beyond `--keep`.
