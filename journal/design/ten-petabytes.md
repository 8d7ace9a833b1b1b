# Ten petabytes

The aim was 1,600 servers on 400 machines, 120 gateways, and 9,000 default volumes of 10 PB. A creation or deletion should take under 100 ms, and nothing should grow faster than the units.
Equal volumes make 324,000 units, and a mix from 20 GB to 20 TB about 374,000, of the 400,000 allowed. A server then has under 500 copies.

No one run has all of that. The nodes ran in virtual time, the managers' work in a benchmark, and the volumes on fewer servers. Unless a quiet machine is named, a time is from one run on a very busy one.

## Commands

| found | change | gain |
| --- | --- | --- |
| Servers wrote their whole catalogs. | [They append edits.](a-catalog-of-edits.md) | With 24,000 units a server, a creation took 9 times as long as with none, and now 1.15 times. |
| Each command woke every server. | Only the volume's own hear at once, and any that a command waits for. | A volume of 12 units wakes 24 servers at most, and not 1,600. |
| A command waited for paced reports and watches. | A watch acknowledges its epoch. Gateways may watch the leader oftener, and the saving servers take turns. | With the row above, the longest of 40 commands in a row fell from 56 to 18 ms among 200 servers. |
| With any server down, describing a volume judged every unit. | It judges its own. | Up to 116 ms became 1. |
| Placing a volume held up reports and failovers. | The lock is given up after each group. | It was held for 0.6 s for 70,000 units. |
| Each server heard at once of each other's start. | Only its partners and the gateways do. | Not measured. |

`go test ./internal/control/manager -run CommandsInAFleet -v -fleet-servers 1600 -fleet-gateways 120` takes five minutes. Its longest command took 34 ms, where the old code took 101 with only 4 gateways.
That counts round trips and pacing, but no CPU, and its servers save nothing.

**Wrong guesses.** We expected the reports' pace to make that a second, and it was a tenth. The first two changes to the watches then left it at 100 ms:
the same servers were asked each time, and a burst of three watches is less than two commands need. Pruning the allocator's search made the same choices a quarter sooner, and was dropped.

## The managers

`go test ./internal/control/policy -run none -bench BenchmarkSize -benchtime 3x -v`, with 1,720 nodes. Each cell has two runs, or one.

| | 81,000 units | 324,000 |
| --- | --- | --- |
| The state, MiB | 57, 56 | 167, 166 |
| Placing 2 TB, ms | 3, 3 | 3, 6 |
| Encoding and compressing a snapshot | 254, 269 | 832, 999 |
| Freezing the state for one | 38 | 156 |
| Restoring it | 300, 289 | 1,131, 1,468 |
| Making and decoding a gateway's first delta | 272, 314 | 1,050, 1,338 |

So these grow about as the units do. But no entry was applied while a snapshot was made, so a failover could wait a second. Now only the freezing stops them. It copies the units, and the rest goes on beside later entries.
Copying each unit only when it changes would end that pause too. Units are changed in too many places for that to be safe without a wider change.

## A death among idle units

Twelve servers share 399,000 empty units and five cores, so each has 140 times the copies that it would have in the fleet. A client uses 24 other units, and stalls for about 30 ms without the empty ones.

| each row adds to the last | a kill's longest stall, ms |
| --- | --- |
| Before | 591, 821, 909 |
| The catalog of edits, and an index of each partner's and each volume's units | 382, 426 |
| The idle units rest between their requests, nine times as long as the last took | 254, 260 |
| They also hear of the silence 256 at a time | 95, 139, 221; and in a second lab 131, 160, 139 |

**So the stall still grows, by about five times where it was thirty.** That second lab stalled for 110 ms with no fault. The profiles show the servers' collector, which marks 300 MiB, and the planner, which goes through the units on one copy under the leader's lock.
**The return is hardly better:** it takes 8 to 31 s, and that lab's longest request of all took 4.1 s, against 5.9. Every unit hears of a restart at once, since safety may rest on that, and its copy is then compared. Those [now take turns](idle-units.md), which also has later figures for the real processes below.

The price is that a pair with thousands of units takes longer to go on alone with the idle ones. If the survivor restarts meanwhile, those wait for the dead server. A pair with up to 256 is as before.

## A snapshot of 128 TiB

We guessed that its stall came from the catalog. It is the cut itself: about 25 µs for each of 8,192 copies, on six servers, with nothing that stands out in a profile. Positions now travel without their fields' names.
On a quiet EPYC, `bench fleet --parts snapshot` alternated two builds, which differ by most of this page and by other work.

| ms | the command's median | the writer's stall: median | worst |
| --- | --- | --- | --- |
| `bc3d081d` | 72, 72, 77 | 38, 39, 43 | 53, 67, 60 |
| `3bc4681a` | 49, 47, 51 | 32, 27, 33 | **43, 51, 55** |

One message for all of a pair's cuts would be the next step. Among 1,600 servers each has five of those copies.

## One writer

`bench fleet --parts streams` gave one reader 11.5 of twelve capped ports, ten readers 11.3, and a writer 5.75. Each byte must enter two ports, so the writer's limit is 6, whoever sends the second copy. Eight would take sixteen servers and a stripe as wide.

## Real processes

`bench fleet --parts growth --servers 48 --disks 4 --racks 6 --gateways 6` ran once, on five busy cores. Each server had 33 times the copies of one in the fleet. No request failed, and no answer was wrong.

| | 2,250 volumes, 93,588 units | 9,000 and 374,160 |
| --- | --- | --- |
| Creating the volumes, 32 at a time, ms each | 12 | **28** |
| One creation of 2 TB: median and worst, ms | 60, 113 | **116**, 315 |
| Its snapshot; its deletion | 18, 34; 20, 57 | 28, 159; 27, 37 |
| A manager's, a gateway's and a server's memory, MiB | 174, 58, 100 | 493, 121, 272 |
| Their starts, s | 0.23, 0.72, 0.34 | 1.17, 2.28, 0.66 |
| From the leader's death to a command, s | 0.30 | 0.28 |
| The stall at a server's death, and at its return, ms | 63, 44 | **221**, 320 |
| Until its units have two copies again, s | 2.6 | **33** |

The first and last rows grow faster than the units. The last is probably the planner's walk again, and the first was not profiled at this size. The run's longest stall, 1.4 s, was outside the death and the return, and was not traced.

**1,600 real servers did not get through.** With 24 gateways on 32 quiet cores, all links were up after about 88 s. The bench then gave 512 creations at once, and within 15 s one had timed out. The run averaged 21 busy cores.
The same burst had timed out on 80 servers and five cores. The bench now gives 32 at a time, and that run has not been repeated. It comes next, and then one with 120 gateways.

640 real servers on 160 machines, with 12 gateways and only 50 volumes, ran twice on a quiet EPYC. Every link was up after 26 and 25 s. Creating 2 TB took a median of 44 and 48 ms, and deleting it 41 and 40.
With under seven copies each, the fullest server was promised 1.14 and 1.12 times the mean.

The leader refuses servers past 2,000 and gateways past 200. Those leave room for replacements, and were not run.
