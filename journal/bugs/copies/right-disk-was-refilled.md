# The right disk was refilled with old data

**How it showed.** In simulation, and then on real processes under load. Every copy of a unit was put back, and every witness had forgotten, so old data was served: nobody could know better.
A server then started on its right disk. That had missed a start, so the log called its copies stale, and the resync overwrote the last copy of acknowledged writes.

**Cause.** Nothing looked at a stale copy's head. A first attempt weighed only disks from before a restore, since a snapshot of a primary that died under load also has writes that its unit lacks.

**What tells the two apart.** The unit's terms. Both disks are ahead of what the next term inherited. After an ordinary death that term is `Unbroken`: one process took the last write before it and its first,
so no acknowledged write can be missing. Disks that were put back always begin a term that is not.

**Options.** The first three were only reasoned.

| rule | outcome |
| --- | --- |
| Weigh every stale copy | An ordinary power cut can leave an unanswered write behind a broken term. Units would stop with no disk changed. |
| Set every copy on another disk aside in the `Join`, and free it once weighed | The simplest argument. But each ordinary snapshot would set thousands of copies aside, end their moves and start rebuilds. |
| The server remembers that it is on another disk | A crash between the `Join` and that note would lose the disk. |
| The log notes the epoch of a `Join` on another disk. A copy last written before that is held against the primary's terms before it is overwritten or deleted | Chosen. |

The terms ride on the message that opens a resync, and the head on the question that precedes a deletion, so a harmless disk costs no call and no log entry.
A copy that is ahead asks to be set aside, and from there takes the path of a disk that was declared lost: its unit stops, and `status` offers both ways out.
The leader puts its finding into the `Join`, so released logs replay as they did.

**Cost.** A unit stops needlessly, until `accept-loss`, if three things meet: another disk, an unanswered write on it, and a next term whose process had not taken the last write itself.
Terms stored by earlier releases all count as such. Eighty schedules that each put back five snapshots of a primary that was cut off under load stopped no unit.
Random faults do reach it: one seed in about one run of four, where the wait counts as a broken P4. `TestASnapshotWithAnUnansweredWriteStopsNothingThoughItsPartnerRestarted` shows it every time.

**What remains.** Copies that are put back with their memory go on in the same term, and reuse its numbers. Unless a peer's counts stop them, heads cannot tell their right disk from an old one.
The right disk of a server that has since been removed stopped nothing, which was [mended later](removed-servers-right-disk.md).

**Tests.** `TestARightDiskThatReturnsAfterEveryCopyWasPutBackStopsItsUnit` has six ways to return, for both copies, and all twelve failed before.
`TestASnapshotWithAnUnansweredWriteStopsNothing` fails if `Unbroken` is ignored. On real processes the unit also stopped when the disks had been put back under b302a5a5, and the right one returned after the upgrade.

**An attempt at the needless stop, not kept.** A restarted copy that met its trusted primary at an equal head, in the term of its own last write, counted as having taken that write itself.
No write can be acknowledged without it from then on, so its next term was `Unbroken`. With those three lines the test no longer showed the bug, and all twelve ways for a right disk to return still stopped their unit.

It was dropped for these two histories, which were reasoned and not staged:

1. The secondary restarts and meets the primary. The primary stores a write, and dies before anybody else has it. A snapshot of that disk returns later.
2. That write is acknowledged. The primary is put back with its memory and the secondary without, and the witnesses forget. The secondary restarts and meets the primary, which dies. Its right disk returns later.

The returning disk is the same in both, since none records which of its writes were answered, and so is every other node. Today both stop. With the attempt neither does, and in the second the only copy of an acknowledged write is overwritten.
A mark on the disk would tell them apart only if it were synced before each acknowledgement, which is a second sync in a row for every write.
