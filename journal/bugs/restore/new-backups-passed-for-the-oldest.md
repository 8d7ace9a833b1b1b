# A volume's new backups passed for the oldest

A volume's backups were ordered by their snapshots' IDs, so that a late copy of an old snapshot would not be the latest. Those IDs are epochs, which rise only within one history.

**How it showed.** A stopped lab's folder was copied. The lab was restarted, made two backups, and was put back. Its epoch was then 13 million, and those backups' 34 million.
The next backup was whole, but `restore` gave the earlier data without a word, and `prune --keep 2` deleted the new one. So it would have each night. A restore from a rival history's disks can lower the epoch too.

**The first fix.** A record has a `history`, which orders backups before their IDs do. It rises when the place's latest snapshot is beyond the cluster's epoch, which is read after the listing.

- The time of the snapshot would have been simpler, but one clock in the future then does the same harm.
- As part of the origin, it would have made the next backup full, and left the last common snapshot for ever.

That left two wrong answers. A snapshot that was taken while the cluster was behind, and first copied once it had caught up, still sorted as older.
And a snapshot from long before the put-back, copied while the cluster was behind, sorted as the latest. Both come from forcing a total order on backups that have none that can be known.

**The rule now.** The order is partial (`internal/backup/order.go`), and the cluster's epoch is not asked for.

- A backup that takes its own snapshot, after listing the place, is later than all that it saw. If its ID says otherwise, `history` rises.
- A backup of an existing snapshot is later than those with lower IDs, and earlier than those whose later snapshots the volume still has. Its record names the rest as `unordered`.
- `restore` takes a backup only if every other whole one is known to be older. `prune` deletes one only if `--keep` whole ones are known to be newer.

Listing the older backups instead of the unordered would grow with the square of their number. Trusting a lower ID only if the volume still has that snapshot would be stricter,
but whoever deletes each snapshot after its backup could then never prune. So one case is decided by the order of copying: a cluster that is put back, and then put forward again to the history that it had left.
A snapshot of the history in use then counts as later than the abandoned one's backups with lower IDs, as a fresh backup would.

The price is a refusal where nothing went back: an old snapshot is copied after the latest backup's own was deleted. A property test puts the cluster back at random, and knows the true order. It failed under the first fix.

The same round of tests found two smaller faults. A later copy of an old snapshot hid damage to the latest backup from `restore`.
And a `prune` that was killed between a backup's two records left a damaged one, at which every later `prune` failed. It now deletes damaged backups that are beyond `--keep`.
