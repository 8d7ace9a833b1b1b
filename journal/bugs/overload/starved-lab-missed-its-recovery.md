# A starved lab missed its 30 s for recovery

`TestLabChaos` and `TestLabChaosOnMachines` failed together in one run of CI: "P4: no recovery 30s after the last fault",
with 120 IOPS, a median of 9 to 13 s and no error.

## What it was

The labs' logs show every node running 3 s after the last fault. What had not recovered was the clients' backlog.
Each client owes 50 requests a second, four at a time, and the faults leave it about 1,100 behind. Latency counts from when a request was due.
Working that off in time needs about 90 a second, so **the test fails once a request takes 45 ms on average**, whatever the reason.

The reason was the cores. The logs have round trips of 200 to 740 ms on loopback, and followers that lost a healthy leader.
Fourteen labs shared 14 cores with `bench`'s unpaced labs, half of the guests, the compiler, `spin` and the simulation.

Lowering the simulation's priority had done little. With `sched_autogroup_enabled`, Linux shares a core among sessions first.
Each lab is a session, but all the tests' clients were in one, with the simulation and the guests, and its weight was spread over every busy core.

## Wrong guesses

We suspected a slower machine, a slow disk, and the new scheduler, stripes or third copies. The logs name the same processor's paths.
ebe9bbfb has none of the three, and was run beside each trial. The figure is how many reads were answered until the check passed,
which grows by 220 for each second: 6,000 is the least, and the limit comes at about 11,500.

| condition | ebe9bbfb | ed4b5469 |
| --- | --- | --- |
| quiet | 6,000 | 6,013 |
| each sync takes 10 ms | 7,189 | 7,733 |
| 25 ms | 9,699 | 9,999 |
| 40 ms | fails | fails |
| three labs on three busy cores, six runs | 6,818 to 8,792 | 7,025 to 8,504 |
| four labs on two busy cores, four runs | 10,384 to 11,346 | two fail, two barely pass |

So the newer code fails a little sooner, as it writes three copies of three volumes in five, and has no cliff of its own.
The disk was not at fault: beside `e2e`, `bench`, `store` and `outside`, a sync took 0.5 to 1.7 ms on average.
With such syncs, starved cores gave the very failure: 118 to 178 IOPS, and medians of 3 to 14 s.

## What changed

No limit, workload or seed did.

- In CI, `e2e` has cores that no other timed test uses, and three labs for every four of them. Each stage is a session. See [the stages](../../design/fast-tests.md#the-stages).
- `lab chaos`, and every failed test of `e2e` that has a rig, says how long syncs took and how long the nodes and the clients waited for a core.
- A missed recovery gives the requests' time once sent, which tells a backlog from a stuck request.

Fewer labs for each core is most of the gain. With two labs on two cores beside 24 busy loops, six runs each:

| the loops | the clients waited for a core | reads |
| --- | --- | --- |
| none | 6 to 7 s | 7,000 to 8,272 |
| `SCHED_IDLE`, in a session of their own | 7 to 8 s | 7,153 to 7,752 |
| in the clients' session, 18 of them at nice 19 | 27 to 35 s | 7,197 to 8,123 |

`go test ./...` still runs everything at once, though without the guests beside it.

## Again, with dearer writes

`TestLabChaosOnMachines` [failed once more](../../design/managers-as-witnesses.md#cost), beside five other labs and a compiler on four cores.
A developer (a model) then ran the two tests' commands on pinned cores, with each build's own binary.

| labs, cores | c42e6f0d | 95cd61bf |
| --- | --- | --- |
| 1 on 4 | | passes, in 49 s |
| 3 on 4, as in CI | 3 of 3 pass, in 64 to 65 s | 3 of 3 pass, in 71 to 75 s |
| 1 on 1, three times | 3 of 3 pass, in 63 to 71 s | **3 of 3 fail** |
| 2 on 1, with `--rate 10` | 2 of 2 pass | **2 of 2 fail** |
| 2 on 1 | 2 of 2 fail | 2 of 2 fail |
| 3 on 1 | 3 of 3 fail | 3 of 3 fail |

**The cause is the same backlog, on a core that is full.** With three labs on it, the nodes ran for 12 s and waited ten minutes, while a sync took 5 to 7 ms.
Writers got 3 to 19 requests a second, of the 50 that they owed. No request was failing at the end, the longest took 6.5 s once sent, and no run reported a wrong answer.
One lab alone on a core had just caught up, and ran out of time in reading its blocks back.

**The thinner margin is the product's.** With two labs on a core, the later build served 1,300 to 1,400 writes where the release served 2,000.
An idle lab takes 11% of a core in one and 12% in the other. That fits what the managers' witnessing costs each write, but we did not bisect it.
If all the extra time of three labs on four cores is recovery, they have under 10 s of their 30 left. So these tests need more than a core each. Their limits and workload are unchanged.

CI now runs one lab for every two cores. That restores the tests' margin, and mends nothing in the product.
