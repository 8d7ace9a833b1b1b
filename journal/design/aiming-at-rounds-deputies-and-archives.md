# An independent tester's aim at rounds, deputies, `recover` and shedding

The tester (a model) had written none of this code. It read each mechanism, aimed single faults at it, and took rules out of the product to see whether its own checks could fail.
[Earlier checks](independent-checks.md) had mostly used random faults. Its scripts are not in this repository.

## What it found

| find | how | what was done |
| --- | --- | --- |
| The doubt about a rotten deputy's log lasted for one start, since the damaged file was deleted. | Reading | [Fixed](../bugs/copies/rot-that-looked-like-a-torn-end.md) |
| A deputy that `recover` had given up deleted its log when it returned, though that alone had a write. | A table of absent servers and old disks | [Fixed](../bugs/copies/a-deputy-that-turned-up-deleted-its-log.md) |
| That fix let any server stop any unit. | Reading | Fixed |
| Level 8 gave old data in 10 histories of 224 in which level 7 gave `EIO`. | The same histories at both levels | Five are [closed](gateways-make-the-rounds.md#distant-and-lossy-managers), and lossy managers are a stated limit. |
| After both copies of a shed unit were lost, a flattening copied nothing and succeeded. The archive, which alone had the data, could then be deleted. | Reading | Fixed before shedding was offered |
| A shed volume with four shards away was not counted as unavailable. | A lab | Fixed |
| A narrow port under hundreds of small reads gives `EIO`. | The last lines of [its entry](../bugs/overload/a-queue-on-the-way-in.md) | A known issue |
| No test needed a merged record's newest generation. | Taking nine rules out, one at a time | A test was added. |

**Random faults found none of these.**

## What held

| aim | where | histories | could the check fail? |
| --- | --- | --- | --- |
| Events during a release's question: a guest runs again, at another gateway or through `attach`, beside restarts, a rename or the trash | Labs, QEMU, a terminal | 26 | Not tried |
| Large streams through a port that narrows | Labs | 10 | Small reads did fail. |
| Informed clients beside islands, forced releases, old disks, old managers, rollbacks and restores | Labs | 82, on two builds | Not tried |
| Writes that a gateway holds after `attach` has left it, beside new owners, failovers, refills, reliefs, moves and rollbacks | Labs | 69, and 30 again later | Without the writers' table, 12 of 19 landed. |
| Servers that are reverted with their memory, by `savevm` and `loadvm` | QEMU guests | 15 | **No.** With `never_put_back`, six runs gave no old data either. |
| A power cut and `recover`, with one or two servers away and a disk old, in six states of a unit | Simulation, and labs | 108 with one unit, 105 with 16, and 12 labs, six of them unattended | It found the deputy's log. |
| Any command at any stage of shedding, beside restores, power cuts, reliefs, moves and the trash | Simulation | 262 seeds | Not tried |
| Shedding beside a sparse volume of three sets, growth, clones of clones, backups, iSCSI, the last release's `attach`, and nine lost disks under playback | Labs | 6 | Not tried |
| A second archive that replaces the first while a copy is killed or paused, and a policy's two rounds | Labs | 2 | Not tried |
| Whoever leads is struck as the last victim returns, so that copies fork and mend themselves | Simulation | 535 seeds, and 80 with a lost writer | See below. |

A separate program also recorded every request of real clients in 20 labs under faults, and judged the record. They had shedding, restores, real power cuts, three copies, mixed ciphers, an upgrade from ca46262b, and pairs that froze in turn.
None of their 1,172,000 requests was lost or read wrongly. The last six labs ran 12d759c2. Two more are left out, since the machine ran out of memory; they showed long waits, and no wrong data.
One trimmed block was mapped as data, which an archive's map of whole chunks would explain.

## Its own wrong guesses

- **The first check of mending passed with the rule of coverage taken out.** Its writes came through `attach`, which repeats every one, so the copies converged anyway. With a writer whose gateway dies just after the primary has stored its write, the same build gave wrong data and unequal copies at once. That catches the rule for a copy's own writes. With only the rule for what a refill has sent taken out, 16 runs still passed. A transcript in `replica/testdata/surplus` now fails without that rule.
- **The reverted guests proved little.** Their signed counts or their broken connections gave them away before any round was needed. The simulated stories are the evidence: five of them fail without the ask, and twelve without the tell.
- **It compared two disks in the middle of a shedding,** and took a change that was in flight for a divergence, once in 100 seeds.
- **One trim waited for 57 s,** behind its client's write of 32 MiB, while nine labs shared four cores. The same seed on idle cores had no such wait, and a direct test of that pair had none. It was not traced further.

## Three units that a restore had left unavailable

An earlier run had ended so. Their volume had been destroyed a second before the managers were lost, while two of its servers were cut off. The restore found those copies, listed the volume again, and said to delete it. A lab showed the same.
`status` then offers `accept-loss` for each unit, and does not repeat that advice.

## The stories that turn deputies off

They were run with deputies left on, as 182 cases of 108 tests. In 42 a read that was to fail gave the right data instead, and none gave old data. 78 cases failed, nearly all because there was no loss left to accept.
One promise is weaker with a deputy. After the deputy has repaired an only copy's old disk, and that has served, the disk that was right before counts as old.

## The cap on segments

Its test asserts only the new cap, so the fault behind it was played again: 75 clients behind a port that is too narrow for them. No connection hung, and the longest time-out was 1 s.
The backlog still made a client wait for 34 s, as [that entry](client-segments.md) says it will.

## What `recover` does not do

It names only servers for which a restarted copy waits. So if all of an absent primary's units have deputies, it names nobody, and `status` points to `node disk-lost`.
