# The last check of the release after ca46262b

An independent tester (a model), who wrote none of the product, listed what the brief and the manual promise. It recorded clients' requests on real
processes while nodes failed, and held the record against that list. It also read each mechanism that is new since ca46262b, and aimed faults at it.
Its recorder shares no code with Causeway, and is not in this repository.

## The promises

"Record" means that each run's record was judged against the promise. "Tests" means that only the repository's own tests check it.

| promise | source | checked by |
| --- | --- | --- |
| A write is acknowledged only in two racks, or on one disk with a logged approval. None is lost. | Brief, P1 | Record: each write beside a stopped server needs a logged placement without it. Everything is reread with each rack killed in turn. |
| A read returns the last acknowledged write or a newer one, across moves too. Blocks are atomic. | Brief, P2 | Record: five cells of each block are linearizable, and no block is torn. |
| A gateway with a stale epoch never writes. | Brief, P3 | Record: gateways wake on islands with old copies. |
| With no safe route, requests fail at the deadline. Service returns within 30 s. | Brief, P4 | Record: each error and each long wait is held against a model of the routes. |
| A flapping link moves a unit at most once in 10 minutes. | Brief, P5 | Record of the decisions, but no run lasts 10 minutes. `outside` has the long case. |
| Each of the four patterns gets its verdict, and no healthy node is blamed, even by a new leader. | Brief, verdicts | Record |
| One owner writes. A given-up, aborted or repeated write lands at most once, and never on a later one. | P2, NBD, iSCSI | Record |
| Old and empty disks serve nothing. A restore keeps later writes. | P1, managers | Record, and aimed faults |
| A snapshot is one instant. Clones, rollbacks, changed blocks and holes read rightly. Limits hold. | Snapshots, NBD | Record |
| `status` hides no outage, and raises no false alarm. | Runbook | Record, against a steady client on each gateway |
| A deputy is in another rack, and is needed for each write. A quick drop leaves two disks. | P1, **new** | Record |
| The absent copy takes over from the deputy's log. | P1, **new** | Record, where that copy was a secondary. Aimed faults. |
| A shed volume, and its archive's own export, read as before, with three servers away too. | Archives, **new** | Record, and aimed faults |
| `recover` loses nothing after a plain power cut, and service returns. | Runbook, **new** | Record |
| A machine's servers can share a process, and a disk can leave and return by a reload. | Deployment, **new** | Record |
| An upgrade rolls both ways under load, with an old `attach`. Each release's data opens. | Operations | Record, and tests |
| Backups, locks, schedules, roles, credentials, the API, fairness, full disks, Samba, dm-crypt, floating addresses | Their pages | Tests |

### What nothing checks

- **"No promise rests on a clock."** No test makes a node's clock jump or drift. That rests on reading, and on the models, which have no clocks.
- A paused move keeps its data for 6 hours.
- A mounted `attach` works through four levels. Only three exist.
- The limits of 2,000 disks and 200 gateways. The brief's 900,000 IOPS are [measured, not checked](where-the-time-goes.md), by this record.
- `attach` on macOS and on real Windows, the storage classes of a real S3 service, and keys in a TPM or on a Tang server.

### What is weaker than in ca46262b's manual

The manual says each of these.

- A reader can get old data if copies are reverted with their memory just as its gateway misses a new owner. That is a new limit of the fault model.
- After a snapshot of memory, it is now enough that the managers are late as the request is served.
- A unit with a deputy also waits for that deputy: after a power cut, and while most managers are out of reach.
- In a cluster of more than about 500 units, an idle unit counts an absent copy for 30 to 60 s. A second fault in that time gives `EIO`.
- `recover` and `recover-after` are new ways to give data up, and so is `disk-lost` of a deputy or of its primary.
- A snapshot with an unanswered write also stops its unit after a relief.
- Block status of shed data shows only holes of whole MiBs.
- The known issues have larger figures for a rack that returns, and for clients that fall behind at full size.

One sentence promises too much. `finish-restore --gone` is said to lose "the writes that only that server has". If that server was a primary with a deputy, the restore does not use the deputy's log either.

## Can the record fail?

| planted in the product | what the record showed |
| --- | --- |
| A relief skips one logged write in 16. | 320 lost or stale cells, and copies that differ |
| A catch-up skips the last missed write. | 250 such cells, and copies that differ |
| A unit takes half of its shed blocks for zeros. | 9,195 lost cells, and snapshots that changed |

**The last kind escaped twice at first.** The runs began to archive amid faults, so they hardly ever read a shed block. They now shed before the first fault.
And the recorder had asked only for lasting decisions, so it had never seen a brief quick drop.

## What was found

Random faults on real processes found nothing, again. Each of these came from a simulation.

| find | by | outcome |
| --- | --- | --- |
| [A restore ignored a deputy's log](../bugs/restore/a-restore-ignored-a-deputys-log.md), and served old data. | About 360 pairs of an operation and a fault, on a unit with a deputy | Fixed |
| A page of a deputy's log could be too large for a link. There was then no relief, and a restarted primary waited for ever. | A fresh seed of `sim/aimed` | Fixed |
| A block that rotted on an only copy was lost, though the deputy had it. | Reading | [Fixed](repair-from-the-deputy.md) |
| A snapshot with an unanswered write stops its unit after a relief. | A fresh seed | A known issue |
| A simulated one-way cut passed for a queue, in 1 fresh seed of 40. | Fresh seeds | The simulation was wrong, as a real lab showed. Fixed. |

The record had missed the large page, since an `EIO` with the only current copy dead was always allowed. It now requires a relief wherever one must be possible, and so fails on the old build.
In the simulation, 9 of about 170 fresh aimed seeds had failed on that page. CI's own never did.

These were seen on the way, and lost nothing:

- 3 of 200 aimed seeds broke the allowance of 8 MiB for a server's memory at rest. In two, that was the cache of checksums, which the setting `memory` bounds. The third had 20 MB, and did not repeat.
- One write of 8 MiB took 38 s, through a narrow rack and then 70% loss. It ended 11 s after the last heal.
- One healthy server was called `slow`, while three labs shared four cores.
- If everything crashes within moments of a relief and the managers are then restored, the unit asks for an `accept-loss`, which loses nothing.

These found nothing:

- 126 restores and reversions at each stage of archiving, archiving again, and flattening.
- Reliefs, restores, releases and snapshots while 900 idle units held their requests.
- Twelve kills of all servers and gateways, onto two old disks, with receipts that only paused managers' kernels had. Each unit waited.
- A rotten block on the copy that relieves, which only the relieved one has.
- Repair from a deputy's log with all checksums spoilt, after random writes, merges, rollbacks, reliefs and old disks. In 48 histories, 429 reads were right, 238 gave `EIO`, and none gave old data.
- An `attach` of ca46262b on a volume that was shed, edited, backed up and flattened.

## Changed tests

The tester read each fault test that was replaced. All but one are as strict.

- `TestRequestsWaitForTheFirstRouteThroughANarrowRelay` is weaker. It gave `EIO` once in 188 runs, for a cause that is not traced, and now fails only if eight runs in a row do.
- `TestAWriteBesideLossyManagersOutlastsOldDisks` now requires a right answer for the first 200 ms of the loss. Its earlier history, at 300 ms, can still serve old data, as in ca46262b.

## The final commits

The check began on 72b691c5, and went on with 16d38ae7, which adds one fix for redialling the managers. Other tests kept the machine very busy throughout.
**No run lost a write or gave a wrong answer. Only 1,081 of the 2,000 planned seeds ran:** a seed takes 11 to 14 s of a core.

| | 72b691c5 | 16d38ae7 |
| --- | --- | --- |
| Recorded runs, requests and faults | 10; 500,868; 296 | 13; 614,215; 454 |
| Slowest return of service after a heal | 3.9 s | 4.0 s |
| Runs with an alarm | 0 | 2 |
| Fresh seeds | 510 passed | 568 passed, 2 failed and 1 hung |
| The roll from ca46262b under load, back, forward and finished | Passed | Passed |
| Its longest stall | **106 s** | 3.2 s |
| Every release's data opens | **One part failed** | Passed |

Before those, 45 recorded runs on earlier commits had 2,138,774 requests and 1,544 faults, and no wrong answer.

- **Seed 910293 left no leader.** Two managers had 428 entries, and each waited for a leader to send it the 429th. `status` offered `managers release`. It repeated in 1 run of 4, and is not traced.
- **Seed 910082 hangs once its checks are over.** A stopping gateway waits for two writers whose writes never end, in `Writer.leave`. Four repeats did not end in twice the usual time. It was [traced later](../bugs/operators/a-stopping-gateway-waited-for-held-writes.md).
- Seed 910428 stopped a unit for an old disk's writes, as in the known issue of a snapshot with an unanswered write.
- One alarm was a wait of over 30 s behind throttled ports, which is allowed. In the other, a healthy gateway was called `slow` seconds after its lab began, on shared cores.
- The roll's four passes on 72b691c5 stalled for 63 to 106 s, with a load average of up to 345. Stalls count from when a request fell due, so that is probably a backlog, but it was not traced. On c3cdd73c they stalled for 0.4 to 0.8 s.
- The part that failed raises the data of 54d7575 to three copies. The raise ended before its client had written enough, so the test stopped before it compared anything.
