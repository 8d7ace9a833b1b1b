# Quick drops that are undone as the copy wakes

**The problem.** Virtual machines pause for 20 to 70 ms, and nothing tells that from a long pause within a frame of 42 ms.
[The earlier rules](the-odd-one-out.md) tried to make the drop of a third copy rare. They learnt patience from recent delays, had a brake at the leader, and kept a copy out for 2 to 30 s once it had been dropped twice.
So on machines that hiccup a real pause cost 100 to 300 ms, 9% of units were short of a copy, and two lost servers then stopped a unit. This entry makes the drop harmless instead.

## The rules

The limits of 10 ms have since been [replaced](one-decision-for-a-lost-server.md).

| rule | where |
| --- | --- |
| A server is late once a ping is unanswered for 12 times the median time of a change, less 8 ms, and at least 4 ms. A queue on the link is allowed for. | `server/spare.go`, `Evidence.MissedPing` |
| Only a unit that a client waits for asks. A gateway hints at the same moment. | `replica/spare.go`, `gateway/hint.go` |
| The leader pings the asker, the copies that stay and the accused together. The first two must answer in 10 ms, and the accused must take three times as long. | `manager/quick.go` |
| The leader drops 1,000 copies a second, and 8,192 at once. Beyond that, clients sit out the first 80 ms. | The same |
| The server's first answer starts the refill, and each later answer the next step of the rejoin. | `watchPing`, `hurryLearners` |
| A copy counts again once its last answers took half of the lag for which it would be dropped. | `storage/standing` |
| If the first copy was dropped in the last 320 ms and answers, a second is dropped as quickly. Nothing is acknowledged until one of the two has caught up, or the second has been silent for as long as probers wait. | Since replaced by [the deputy](the-deputy.md) |
| If the copy that stays is silent too, the leader still grants the first drop of three after 10 ms, provided that the asker answered in a third of that. | `manager/quick.go` |
| While three askers, and a twentieth of the nodes, have lost their own races in the last second, clients sit out the first 80 ms. | `manager/late_askers.go` |
| One of two copies is not dropped quickly for reads that the managers can confirm. | `gateway/hint.go`, `replica/failover.go` |
| A server whose disk has finished nothing for a tick asks for no quick drop. | `server/ask.go` |
| A drop that is undone in 2 s makes no incident or alert, is forgotten first, and is listed only by `decisions --all`. | `placement/brief.go` |

The hold-off, the memory of lags, the leader's brake and the gathering of rejoins are deleted. All these rules only choose when to ask for a compare-and-swap that is safe at any time.
The new cause needs level 8, since an older leader would not race the accused. Units of two copies came later, with [the deputy](the-deputy.md).

## Measured

The lab has nine servers, three gateways and three managers on five shared AMD EPYC cores, in a tmpfs, with `never_put_back` and 500 requests of 4 KiB a second, 80% of them writes.
Each cell has the median and the worst of the longest waits, in ms, in six trials or 60 hiccups. Under 0.4% of the time was stolen.

| fault | before | the first form of these rules |
| --- | --- | --- |
| A server paused | 57, 108 | 24, 41 |
| A rack of three paused | 216, 381 | 29, 37 |
| A hiccup | 43, 78 | 24, 42 |
| A pause just after another server's hiccups | 213, 303 | 24, 30 |
| A pause during one | 128, 267 | 31, 118 |
| Two paused after a third's hiccups | 1,478, 1,561 | 396, 458 |
| Requests over a frame, in the hiccups | 105 | 0 |
| Share of units short of a copy, in the hiccups | 8.9% | 1.1% |
| Requests a second when saturated, and copies dropped | 25,009 and 8 | 25,554 and 25 |

With [catch-ups](catch-up-from-the-tail.md) and the gateways' rounds, the final form took turns with ca46262b, three times each, on a busy machine. Up to 4% of the time was stolen.
Each pair is one run's median and worst, of three trials or 30 hiccups. No answer was wrong, and no write in this table went to one disk.

| | ca46262b | now | target |
| --- | --- | --- | --- |
| A server paused | 64, 67; 59, 115; 57, 59 | 33, 35; 28, 29; 22, 30 | 35, 50 |
| A hiccup | 47, 97; 42, 75; 41, 73 | 25, 32; 26, 35; 21, 34 | 42, 80 |
| A pause during one | 268, 301; 229, 254; 229, 243 | 29, 39; 30, 73; 30, 46 | 42, 80 |
| Requests a second when saturated | 23,622; 22,205; 27,745 | 22,067; 22,577; 27,846 | 90% |
| Its longest stall | 43; 67; 42 | 68; 80; 47 | |

One more run gave 33, 36 for a paused rack, and 333, 342 for two paused servers, which misses 60, 100. Two that were killed just after a third's hiccups cost 28 to 72 ms, and up to 165 on a starved machine.

### What each rule gains

Each was turned off alone, for one run.

| without | effect |
| --- | --- |
| The early ping, so that a server must be suspect first | A pause costs 52, 55, and 10 requests miss a frame in the hiccups, against none. |
| The rejoin by answers, and with 20 ms to gather rejoins | 1.8% of units are short in the hiccups, against 0.8%. Stalls are the same. |
| The second quick drop | A pause during a hiccup costs 304, 311. |
| The race against the accused | Saturation drops 81 copies, against 30 to 43, and stalls for 103 ms. It serves 23,029 a second, which is within the noise. |
| The median | It drops 360, stalls for 269 ms, and serves 20,737. |
| Both of those | It drops 1,469, stalls for 475 ms, and serves 17,333. |
| Looking each millisecond, and not each fifth | In 216 simulated pauses the median is about 1 ms longer. One of about 340 took 42 ms without it, for a reason that was not found. |

## One state for each copy

Package `standing` decides whether a copy is current, lagging, catching up or dropped, from what `replica/standing.go` has gathered. It replaced seven methods in three files.
The causes that need probers are still in `failover.causeToDrop`, the timers in `stall.go` and `lag.go`, and the throttle and a server's own slowness in their own files.

## Wrong guesses

- **The median and the race did not keep an even overload from churning.** In `TestEvenlyFullPortsDoNotChurnThirdCopies` every port falls to 2 MiB/s at once, and fewer than 12 drops are allowed.
  A median needs a hundred samples to rise, and the ports then carry thirty a second. The leader's own pings showed the overload at once. These are drops in eight runs each:

  | | drops |
  | --- | --- |
  | The median and the race, with 40 ms for the asker | 20 and 23, in two runs |
  | And the link's allowance for a queue | 11 to 17 |
  | That, and no cap on the patience for a lag | 8 to 19 |
  | That, and a median that rises four times as fast on far larger samples | 5 to 13 |
  | That, and 15 ms for the asker and the copies that stay | 5 to 9 |
  | **That, and 10 ms for them** | 0 to 7 |

  The price is that a leader which is starved, or over 10 ms away, grants no quick drop. The unit then does as well as one of two copies.
- **Without a hold-off, a slow disk was counted and dropped three times a second.** Its syncs took 35 to 70 ms, and the learner was judged by its last answer alone, or by none if its chunks were still on their way.
  Waiting for the chunks did not end that, nor did remembering answers that took over 40 ms. Asking for half of that did.
- **A second quick drop made a hiccup dearer during a long resync:** 592 ms for a pause of 70, with copies limited to 2 MiB/s. The dropped primary had to be refilled behind the reserve's chunks. Hence the 320 ms.
  A limit that low can still do it to a unit that has just missed several chunks.
- **One refusal kept a copy out for a second.** A server may refuse a session as it wakes. For three copies the pause now starts at 20 ms, and doubles.
- **Keeping the probers away for the first 80 ms** made two paused servers cost 374 to 458 ms, and not 315. They are now called as soon as a quick drop has been refused.

## What the prototype had tried

Its lab was the same, on four shared cores. The figures are the median and the worst stall for a paused server, in ms.

| option | ms | why not |
| --- | --- | --- |
| A patience that outlasts hiccups | 163, 193 | No drops, but as many requests missed a frame in the hiccups as before. |
| Acknowledge on two of three | 30, 35 | A paused server is also a primary, which sets the stall. Every double fault waits. |
| Copies elect by themselves | 21 to 29 | It is a second consensus, and double faults wait. |
| A short patience with no race | 371 | The fault's own work made sound servers late. |
| The race without the median | | It halved a saturated cluster's throughput, with 1,148 drops in 12 s. |

The two items about a second quick drop describe its first form, the *reserve*: the copy that was dropped first took the writes, which waited until it had caught up. Deputies have replaced it.

## The tail of a pause

A simulated server that paused 30 times for 100 ms usually cost 25 ms each time, and once 52.7. We had guessed at the patience. A trace showed that the drop had committed after 20 ms, and that the late requests were all reads.

A gateway confirms a small read with both secondaries. When one was silent, it asked the primary to confirm instead, and that answer came with the drop. But a drop renames the primary's term, so the answer was discarded.
The read then waited for hedges, which were refused twice, or for 45 ms until the paused server seemed mute, since its earlier pauses excused any shorter silence. Now such a read is sent again at once, as is any that waits for a copy which the record no longer counts.

What remained was the patience after all. The writes of one sync are answered together, so one batch moved the median by half, and the patience is twelve times that. Samples within three times the estimate now move it an eighth as far.

| 720 pauses | median, ms | 33 ms or more | worst |
| --- | --- | --- | --- |
| Before | 26 | 50 | 45, and 51 in another set |
| Reads wait for no dropped copy | 24 | 7 | 37 |
| And the steady median | 24 | 2 | 36 |

`TestEvenlyFullPortsDoNotChurnThirdCopies` had 1 to 9 drops in 24 runs, of which half had the steady median, so that still follows an overload.

That story takes 6 s of one core. With two threads it takes 10 s, since each step of virtual time wakes the other. The minutes that it takes in a full run are its wait for a core, at the lowest priority.

## Faults together

| simulated, ms | before | now | the change |
| --- | --- | --- | --- |
| Two of three servers pause together | 533 | 37 to 56, with no write on one disk | The leader's rule above, and deputies |
| A disk hangs, and both partners hiccup in turn | As long as the disk hung | 447 to 487 | The hung server drops nobody |
| A copy that paused for 700 ms counts again after | 1,800, in a lab | Under 100 | It no longer waits for the verdict `down` to be lifted |

The second was found in a lab on a starved machine, as a stall of 5.3 s. A server was taken to ail only after 400 ms, and by then had dropped both partners and held the only copy.

**Why a unit may count one copy for a moment.** A pause that begins during another server's hiccup must cost under 80 ms, and a hiccup may last 79. So the second drop must come before the two can be told apart.
The alternative is one entry that counts the first copy again as it drops the second. If the primary is the one that pauses, a secondary would have to fill a copy before it leads, which is a second kind of relief.
A deputy gives the same without that. `TestWrongDropsPutNoUnitOnOneDisk` requires one in each such entry, and `TestAUnitThatWrongDropsLeftOneCopyOutlivesAnyServer` then takes each server away.

**Large writes went to one disk.** The labs below showed 3 to 19 such writes in some rows of eight trials, which no simulation with small writes had. With three copies the tail still holds what the first dropped copy lacks, and the deputy's log began there.
A write of 1 MiB then trimmed the tail before the deputy had answered, and the deputy was dismissed as unfit. The tail is now kept until it answers. `TestOverlappingHiccupsPutNoLargeWriteOnOneDisk` failed 3 runs of 4 before, and none of 40 after. The labs were not run again, so they may have had another cause too.

**Luck in an overload.** These are the drops in `TestEvenlyFullPortsDoNotChurnThirdCopies`, which allows 11:

| | runs | mean | most |
| --- | --- | --- | --- |
| The copy that stays must answer | 36 | 3.7 | 10 |
| It may be silent too | 36 | 5.4 | 11, and 13 once in another set |
| And late askers make the leader sit hiccups out | 54 | 1.9 | 7 |

So a brake is back, though not the old one: it counts askers that do not answer, and a hiccup seldom makes one.

**Reads of two copies.** A paused primary was dropped for reads that its secondary already served in 1 ms, and they then waited 7 ms for the deputy's log to begin. A hint now says if only hedged reads wait. Nor does a primary drop its secondary for reads alone, which the managers confirm after 12 to 15 ms.

## At half of peak load, and in a fleet

These ran on an otherwise idle machine's 32 AMD EPYC cores, with three copies, before the last three changes above. Each has one build, so nothing took turns but the saturation.

Eight labs of 6 servers and 3 gateways had four cores each, and the editing mix of `bench cuts` at 1,750 to 2,070 requests a second. The cells are the median and the worst of eight trials, in ms, until the fault ends.
In the first five rows 4.5% of the time was stolen, and 0.5% in the others.

| fault | measured | target |
| --- | --- | --- |
| None | 27, 40 | |
| A server paused | 55, 136 | 35, 50 |
| Hiccups, three a second | 114, 240 | 42, 80 |
| A rack of two paused | 78, 154, and 343 as it returned | 45, 70 |
| Two servers lost | 127, 164, with no error | 60, 100 |
| A hung disk | 84, 485 | 60, 100 |
| A narrow port | 134, 287 | 60, 100 |

**Every row misses.** The earlier labs had only requests of 4 KiB, on cores with time to spare. Here the patience is 4 to 20 ms as a rule, and a pause's backlog must then be worked off on cores that are half full. The share of each was not measured.

Saturated with requests of 4 KiB, a lab served 13,800 to 15,400 a second, against 10,800 to 11,600 for ca46262b beside it. Other changes made that gain.

One lab of 400 servers and 120 gateways served 4,800 small requests a second. Each server outside the lost rack paused for 20 to 70 ms about once in ten seconds.

```sh
causeway bench cuts --copies 3 --racks 20 --servers 400 --gateways 120 --labs 1 --reuse --small --iops 4800 --units 84 --size 84MiB \
  --trials 1 --first 0 --scratch /dev/shm --rows control,hiccups,rack-among-hiccups   # and --first 1, 2
```

| the rack is | no fault | hiccups alone | the rack lost among them | its return | decisions that dropped a copy |
| --- | --- | --- | --- | --- | --- |
| Killed | 13 | 52 | **1,977** | 791 | 2,335 |
| Paused | 13 | 60 | **1,523** | 90 | 1,616 |
| Isolated | 14 | 50 | **2,330** | 2,117 | 1,793 |

No request failed, no write went to one disk, and no sound server was marked `down`. Up to 1% of the time was stolen.
**So three copies are still not offered.** The change that would offer them is 6017a5a3, which the next commit reverts.

A lab of 50 servers on four cores collapses in the same way, with its cores full for seconds, and no single function to blame. There a paused rack cost 1,600 to 2,100 ms with three copies, 710 with two, and 662 with two and no deputies.
With no quick drop in the first 80 ms it cost 1,154, and 3,262 on its return. With no hints of late writes it cost 1,657. Each of those is one noisy run, and neither remedy was enough alone.

## What is not met

- **The tables above.** The fleet should be timed again with the brake, and with two copies beside it.
- **A hung disk beside a dropped third copy** still costs about 450 ms, since only silence lets a deputy take a copy's place.
- **A hiccup still costs a copy,** for its length and a few ms more. `TestBriefDelaysCostNoCopy` asked for no drop at all, which no rule can give within a frame.
- The budget has a test of its arithmetic, but no lab has been busy enough to use it up.
