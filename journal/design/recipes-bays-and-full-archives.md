# Following the recipes, and aiming at lent pages, lists of disks and full archives

## The problem

The recipes for Samba, dm-crypt, keepalived and backups had been run only by their author's tests. Nobody independent had tried lent pages, one process for a machine, or archives on full disks.
A tester (a model) that wrote none of them did so at `104ad3e8`. The machine was short of CPU throughout, so the times are upper bounds.

## The recipes

The cluster was the deployment guide's, from the Debian package. Its nodes had a network namespace each, and five emulated Debian guests joined the same bridge. Every step was the manual's own.

| recipe | what was done | result |
| --- | --- | --- |
| Samba | A killed gateway and server, a planned change, an owner that was cut off and came back still mounted, and one that lost power | All 201 acknowledged files were right, and `e2fsck` found nothing. |
| keepalived, under ext4 | The gateway was killed, paused, unplugged, cut from the cluster, or drained. | Stalls of 6.1 s, 5.0 to 5.3 s, 2.0 to 3.3 s, 1.8 s and 76 ms, with no error |
| dm-crypt | A pulled plug, and a wrong key | The disk had no plain text. With the wrong key the server did not start, and its mount point stayed empty. |
| Backup timers | A host that stopped, and failing backups | Prometheus fired both alerts. The restored volume was right. |
| Mistakes | A wrong S3 key, age key and CHAP secret, a missing bucket, a full directory, and a power cut after which three machines stayed away | Each message named the cause. `recover` refused to go on with one gateway of two, as the runbook says. |

The manual misled in three places, which are mended:

- A standby that tried to start before the release kept its read-only device, and so failed after the release too.
- After a wrong key, putting the right one back was not enough. The unit that unlocks the disk still waited for a passphrase.
- The backups' host needs a `cluster.toml` with both managers and gateways, and the guide shows no such file. The failure that this causes is not reported to the cluster, though the overdue alert follows.

## Aimed faults

A libnbd client knew what each block must hold, and checked every read and every map of holes. After each story it read everything again.

| mechanism | faults | result |
| --- | --- | --- |
| Lent pages | Resets within large bodies, a paused gateway whose connections were closed with pages unread, paused workstations, cuts and kills | No wrong answer and no error |
| A list of disks | Disks that hung, filled, died, lost power, went back in time, or changed bays or machines. A directory under two names, 25 quick reloads, and restarts. | No wrong answer. The longest wait was 0.9 s, except when both disks of a unit were away. A full disk gave `ENOSPC`. |
| The same, on a cluster from ca46262b | An existing directory was listed, before and after `upgrade finish`. | It was refused with the reason, and left whole. |
| Archives | Another program filled the disks during encoding, shedding, repairs and flattening. | Reads went on, writes got `ENOSPC`, and the work ended once there was space. |
| Lost blocks | Ten were bad in five shards. Then a disk was lost, two were drained, and three more were killed. | Only those ten gave `EIO`. Overwriting them let the flattening end. |

Pages were really used again too early once in those runs: a segment did not open at a workstation, whose read was then repeated. So a scratch build gave every 40th body's pages back at once.
Then 34 segments did not open, and all 14,500 answers were still right. One workstation used AES-GCM in those two runs, and one made the pass over each body.

The lab's namespace may not change packets, and this kernel has no `netem`. So neither corruption nor reordering was tried.

## What was found

The first is fixed, and the other two are [known issues](../../docs/known-issues.md).

**A row that was never repaired.** A repair in place decoded a whole row or nothing, and [salvage](salvaging-a-shard.md) was only for shards that were being built. So a row with one lost block kept its other bad blocks.
With 60 offsets rotten in such rows, one more lost disk raised the unreadable blocks from 20 to 84. Each of those still took four faults.
After `59bdf163`, ten lost blocks beside 468 other bad ones stayed ten, through a lost disk and two drains. They did so with rotten checksums in one of their shards too.

**[Deep queues](../bugs/overload/deep-queues.md) collapse a gateway again.** The old reproduction gave `EIO` after 16 s in every run on four shared cores, with ca46262b too. By then this build had served 35,000 to 56,000 reads, and ca46262b 87,000 to 114,000.
The servers were idle. A third of the gateway's time went to `dispatcher.review`, and a quarter to `fair`'s choice of the next piece, which looks at every line of a path. One guess is that each stalled line may have 256 pieces out, so that 3,072 lines have no useful bound. It was not tested.

**`attach` starves beside a plain client.** With the same load of large requests and too little CPU, a plain client moved 3 to 14 times as much as each workstation. One request waited 21 s, and none failed. ca46262b does the same. The cause was not traced.

## What had been seen once

- **A trimmed block is mapped as data after shedding.** It always is, if its chunk has other data. It reads as zeros, and NBD lets a server call a hole data, so that costs only a larger copy.
- **`bench archive --rows rack-lost`** did not hang in nine runs. On those starved cores its slowest frames took 4 to 7 s.
- **The trim that waited 57 s** did not show again. It waited on starved cores, behind a large write, so the starving above may explain it.

## The earlier testers' reproductions

311 scripts for earlier faults ran on `72b691c5`. None showed a new loss or wrong answer.

| scripts | outcome |
| --- | --- |
| 271 | Passed at once. |
| 11 | Failed on overloaded cores, with up to 16 labs on six, and passed with fewer. Five of those gave `EIO` or waits of up to 45 s under lossy or cut links. One of the five needed a third run, after a wait of 15.3 s against its limit of 15. In another, 40 workstations read 1.7 times a volume's limit. |
| 2 | Pass with the option that their fix added: `iscsi.portal` and `recover`. |
| 6 | Show known issues, or limits of the fault model. |
| 3 | Missed their times on busy cores. Streams beside a flood were up to 4.8 s late, and up to 3.1 s with ca46262b. A kill beside 399,000 units stalled for 241 ms against 200, and was not compared. A guest's test ran out of time, and had passed at `104ad3e8`. |
| 18 | No longer fit the product, as when a deputy leaves no loss to accept. Ten were adapted: nine pass, and one shows that a lock does not stop `use-aside`, which is by design. |

One more was left out. At `104ad3e8` a server's memory grew from 110 to 260 MiB between one flooding gateway and eight. That is within its setting, and ca46262b reached 321.

The script for power cuts under load passed while it tested almost nothing: after the first cut, every write of its untagged client was refused. With a tag it found no wrong block, on a build from shortly before.

## The tester's wrong guesses

- Its first story of the unrepaired row passed. The scrub had found the single bad block first, and repaired it alone. The lost block must be known first.
- Its first lab gave the small disks under test no units, since the others were far larger.
- A disk came back read-only after a power cut. Another lab's mount namespace still held the old file system.
