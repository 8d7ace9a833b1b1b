# Bugs about the store

- **The page cache was believed.** It can show what the disk never got ([failed write-back](failed-write-back.md)), and hide rot from [the scrub](scrub-reads-the-disk.md). Only a sync or a direct read is evidence.
- **Zero had two meanings.** A zeroed sector passed for [an unknown checksum](zeroed-checksums.md), or for [a torn write](zeroed-last-batch.md).
- **File systems differ.** Some [lose synced writes](unfit-file-systems.md), and some take [more room](file-systems-that-take-more-room.md) than is written. Inodes and quotas run out as well as bytes.
- **A path was trusted to stay.** A folder can be [moved or mounted over](moved-folder-served-old-data.md) while its server runs.
- **A small fault condemned the whole store.** A [missing ballast](missing-ballast-condemned-a-store.md), or a [bad sector that held nothing](unused-bad-sector.md), should cost only itself.

## Entries

<!-- generated: titles -->
- [A busy server took its disk for hung](a-busy-server-took-its-disk-for-hung.md)
- [A damaged `boots.copy` stopped a start on a full disk](a-damaged-copy-of-boots-stopped-a-start.md)
- [A deleted snapshot and a dead server's rebuild waited for each other](a-deletion-and-a-rebuild-wait-for-each-other.md)
- [A deleted snapshot and a stale copy waited for each other](a-deletion-and-a-stale-copy-waited-for-each-other.md)
- [Deleting a snapshot beside one full disk dropped the sound copies](a-deletion-beside-a-full-disk-dropped-sound-copies.md)
- [A volume with many changed chunks could not be rolled back](a-large-volume-could-not-be-rolled-back.md)
- [A merge beside a stale copy of c42e6f0d lost a block](a-merge-beside-an-old-stale-copy-lost-a-block.md)
- [On a disk with no free byte, deleting a snapshot freed nothing](a-merge-was-refused-on-a-full-disk.md)
- [A move began where the unit's snapshots did not fit](a-move-began-where-the-snapshots-did-not-fit.md)
- [A power loss brought back room that had been freed](a-power-loss-brought-back-freed-room.md)
- [A power loss could revive old blocks in a second slot](a-power-loss-revived-blocks-in-a-second-slot.md)
- [A replay gave away the room of live blocks](a-replay-gave-away-the-room-of-live-blocks.md)
- [A replay wrote blocks that had been trimmed and then made bad](a-replay-wrote-blocks-that-were-trimmed-and-made-bad.md)
- [At level 6, the resync of a trimmed clone filled a server and never ended](a-resync-of-a-trimmed-clone-never-ended.md)
- [A rollback stalled every volume on its servers](a-rollback-stalled-its-neighbours.md)
- [A spare file's old write error stopped a restarted store](a-spare-file-kept-an-old-write-error.md)
- [A server that restarted on a full XFS did not serve](a-start-needed-new-files-on-a-full-disk.md)
- [A time of access froze a server whose disk was slow](a-time-of-access-froze-a-slow-server.md)
- [A time of access froze every bay of a process](a-time-of-access-froze-every-bay.md)
- [Bytes added by `resize` gave errors in a unit that was once accepted empty](added-bytes-gave-errors.md)
- [An empty clone filled servers when it was trimmed or moved](an-empty-clone-filled-servers.md)
- [On a full server, an unaligned trim gave `ENOSPC` after a snapshot](an-unaligned-trim-needed-room.md)
- [One bad block stopped a unit's merges for good](bad-block-stopped-every-merge.md)
- [Bad blocks on both sides of a snapshot stopped its deletion for good](bad-blocks-on-both-sides-stopped-a-deletion.md)
- [ext4 with bigalloc was accepted if it also had inline_data](bigalloc-with-inline-data.md)
- [At level 6, some copied blank chunks still took slots](blank-chunks-still-take-slots-at-level-6.md)
- [A stale copy's good block was refused once its chunk had been written](checksums-of-missing-blocks.md)
- [A stale copy could not repair a merged block whose checksum was erased](checksums-that-rot-after-a-merge.md)
- [A damaged store's files kept the room that its refill needed](damaged-files-kept-a-refills-room.md)
- [A failed write-back served old data](failed-write-back.md)
- [Two accepted file systems still filled up under a store](file-systems-that-take-more-room.md)
- [A running server wrote into the folder that took its place](folder-by-descriptor.md)
- [A frozen file system could pause a whole server](frozen-file-system.md)
- [Overwrites wedged a full server on btrfs](full-btrfs.md)
- [A server that was just trimmed out of a full disk never started after a power cut](full-server-never-started-after-a-power-cut.md)
- [After partial trims, a killed server on a full disk did not start](full-server-never-started-after-partial-trims.md)
- [The check of the index called a large, sound one unreadable](index-check-false-alarm.md)
- [A large writer table stalled a full disk](large-writer-table-stalled-a-full-disk.md)
- [Lost blocks counted as stored, though they had no room](lost-blocks-counted-as-stored.md)
- [Questions about a map took a server far past its `memory`](maps-took-a-server-past-its-memory.md)
- [A missing `ballast` file condemned a sound store](missing-ballast-condemned-a-store.md)
- [A folder that was swapped under a running server served old data](moved-folder-served-old-data.md)
- [With no free inode, overwrites hung the store](no-inodes.md)
- [The disk in memory reported a failed write-back to only one descriptor](one-report-of-a-failed-write-back.md)
- [A busy disk was probed as if it had stopped](probe-of-a-busy-disk.md)
- [Reads failed while an only copy's writes waited for space](reads-failed-while-writes-waited-for-space.md)
- [Reads of a slow bad sector kept the disk busy for two minutes](reads-of-a-slow-bad-sector-kept-the-disk-busy.md)
- [A full server's replies had new bits before their level](replies-had-new-bits-before-their-level.md)
- [One bad bit in `boots` made a restore erase the disk](rotten-boots-erased-a-disk.md)
- [The scrub kept the pace of an old count](scrub-kept-the-pace-of-an-old-count.md)
- [The scrub never reached a unit's end](scrub-never-reached-a-units-end.md)
- [The scrub checked the caches](scrub-reads-the-disk.md)
- [A sector that failed slowly was never repaired](slow-bad-sector.md)
- [Small writes onto lost blocks were cut off the data files](small-writes-onto-lost-blocks-were-truncated-away.md)
- [Sparse writes stopped the stores on a disk with room](sparse-writes-without-a-journal.md)
- [Whole-chunk overwrites could deadlock a nearly full store](staged-overwrites-deadlock.md)
- [The catalog was not rewritten on a disk that was kept full](the-catalog-is-not-rewritten-on-a-full-disk.md)
- [`server --check` could take a starting server's lock](the-check-took-a-starting-servers-lock.md)
- [The first start after the upgrade did not join on a full XFS](the-first-start-of-an-upgrade-needed-new-files.md)
- [Trimming or flattening a clone hung full servers for good](trimming-a-clone-hung-full-servers.md)
- [Unaligned `NO_HOLE` made holes](unaligned-zeros-made-holes.md)
- [A server accepted file systems that lose synced writes](unfit-file-systems.md)
- [One unreadable sector of checksums stopped a server for good](unreadable-checksums.md)
- [A bad sector that held nothing kept a server from starting](unused-bad-sector.md)
- [Sparse writes filled XFS with holes](xfs-preallocation.md)
- [A rebuild deleted the only good copy of blocks with zeroed checksums](zeroed-checksums.md)
- [Zeros in the journal's last batch passed for a torn write](zeroed-last-batch.md)
<!-- end -->
