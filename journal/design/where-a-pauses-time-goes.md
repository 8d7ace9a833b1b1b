# Where a pause's time goes

**The problem.** A paused server cost 30 ms on quiet cores, and 40 to 108 at half of peak load. A small rack cost 73 to 244. We traced every step of such stalls, in a lab of six servers, three gateways and three managers that shared four cores.

## The timeline

These are the times in ms from the pause until each step first happened, as the median of nine pauses in each of two runs. The floor takes a hop between processes as 0.1 ms and a sync as 0.1, as on a tmpfs.

| step | before | now | floor | why that floor |
| --- | --- | --- | --- | --- |
| A gateway notices | 13.6, 16.0 | 7.5, 7.1 | 4 | Less silence than that is common on a sound server. |
| A partner has pinged, and asks | 19.0, 21.3 | 13.8, 12.9 | 8.2 | It needs a silence of its own. |
| Its round has ended, and the leader has the request | 21.0, 23.4 | 15.1, 14.0 | 8.5 | Three hops |
| The leader's race has ended | 23.9, 25.4 | 17.3, 15.9 | 9.7 | Two hops, and a margin of 1 ms |
| The drop has committed | 25.1, 27.5 | 19.3, 17.2 | 10.3 | Four hops and two syncs |
| A gateway has the new record | 28.4, 30.8 | 22.2, 21.3 | 10.5 | Two hops |
| The deputy's first sync | 30.9, 31.7 | 24.4, 22.2 | 10.8 | Two hops and a sync, beside the second round |
| The first stalled request is answered | 35.7, 33.5 | 28.2, 26.4 | 11.5 | A write, and the gateway's round |
| **The last drop has committed** | **194, 171** | **24, 26** | 10.3 | |
| The last request of over 20 ms is answered | 99, 83 | 38, 40 | 23 | A backlog of 11.5 ms drains as long again at half of the peak. |
| Entries in the log | 10, 10 | 3, 4 | 1 | |

**The largest step was none of the first drop's.** Each unit asked for its own drop when it was next written, so a pause was ten failovers in a row, and the stall was the worst of them. Each cost the managers about 8 ms of a core.
The idle units called the probers after 20 ms too. In its first 120 ms a pause took 130 ms of processor time beyond the usual 242, and the managers took 75 of that. Sound servers then missed pings, and were dropped in turn.

## The changes

| change | where | what showed its gain |
| --- | --- | --- |
| A pair's units that were written in the last second or two ask together. No unit calls the probers for 80 ms while a deputy is at hand. | `replica/standing.go`, `spare.go` | Drops for each pause fell from 9 to 3.5. **Alone, the stall did not fall:** 43 against 32 ms, in one run each on a noisy host. Each of four pairs still waited for a write of its own. |
| A gateway tells a secondary as soon as a write has waited 5 ms, beside its own ping. Requests leave as the last unit has had its turn, and not after a sleep. | `server/batches.go` | With the first: medians of 41, 34 and 30 ms, against 49, 32 and 40. The last drop came after 36 to 57 ms. |
| It tells all that server's partners. | `gateway/doubt.go` | The last drop came after 24 to 26 ms. |
| With three copies, a unit whose other copy is silent too goes with the first race that is won. | `manager/quick.go` | Such units had been left out, asked again, and waited 10 ms more. Two paused servers cost 46 and 49 ms, against 76 to 99 with the first two changes. |
| A relief waits for a primary that has hiccuped before only if ports are narrow. | `server/spare.go` | In two traces it had waited until 78 ms. |
| For 160 ms after a drop, the tail may hold 8 MiB. | `replica/tail.go` | Not timed. One large write used to force a refill, which waits for a deputy that has paused too. |
| A mute kernel no longer cuts the patience short. | `server/spare.go` | Not timed here. A virtual machine that hiccups is mute too, and on real ones three copies had 42 to 81 drops in twelve quiet seconds. |

The last four were not timed alone, and the others only as they were added.

## Measured

The editing mix ran at 2,200 requests a second, or 2,000 with three copies, and kept its four cores 50% busy. Five labs ran side by side on an AMD EPYC with 32 cores. Each fault lasted 200 to 400 ms, and was played six to nine times.
d5cea740 and this design took turns, three times. The cells are each run's median and worst, in ms. **In the first turn up to 13% of the time was stolen,** and even the row with no fault stalled for 1,410 ms. In the others it was under 0.3%. No request failed, and no answer was wrong.

| fault | before | now | target |
| --- | --- | --- | --- |
| None | 9, 191; 9, 13; 8, 12 | 13, 1,410; 8, 11; 7, 11 | |
| A server paused | 59, 927; 44, 70; 41, 83 | 40, 103; 32, **146**; 30, **72** | 35, 50 |
| A rack of two paused | 96, 319; 89, 147; 72, 148 | 72, 163; **50**, 65; **48**, 70 | 45, 70 |
| A hiccup | 241, 1,567; 37, 101; 37, 52 | 190, 712; 29, **344**; **46**, **140** | 42, 80 |
| A pause during one | 177, 203; 123, 245; 103, 119 | 106, 213; **92**, **193**; **76**, **94** | 42, 80 |
| A hung disk | 409, 727; 414, 470; 415, 466 | 421, 720; **65**, 80; **62**, 78 | 60, 100 |
| A port of 4, 10 or 25 MiB/s | 258, 1,164; 193, 245; 101, 142 | 82, 260; **86**, **359**; **79**, **263** | 60, 100 |
| `attach`'s gateway as narrow | 293, 2,046; 141, 255; 56, 152 | 49, 98; 48, 57; 56, 69 | 100, 200 |
| Three copies, a server paused | 62, 181; 46, 59; 41, 161 | 86, 902; **37**, **81**; 30, 34 | 35, 50 |
| Three copies, a rack paused | 106, 463; 79, 112; 88, 92 | 57, 90; **47**, 67; **48**, 59 | 45, 70 |
| Three copies, two servers paused | 101, 123; 107, 154; 114, 122 | 77, 359; 49, **109**; 46, 86 | 60, 100 |

A return costs more than it did, since more units have been dropped. After a rack's pause its worst stall was 117 to 166 ms, against 52 to 74.

## Wrong guesses

- **An early hint hid the real one.** A gateway repeats a hint only every 100 ms, so one that had been wrong held back the next, and a pause cost 85 ms in four runs of fifteen. A hint now covers only the requests that were waiting when it was sent.
- **More time for the leader's race does not help a starved rack.** Where the accused's kernel was mute, the others were given up to 80 ms to answer. It showed no gain, and was taken out.

## What stands in the way

- **Processors.** A paused rack adds about 77 ms of processor time in its first 60 ms, half of it at the managers. On four cores that are half busy, the steps then queue behind each other.
- **Noticing** is the largest step: 13 ms until a partner asks, against a floor of 8.2.
- **Refused requests are repeated after 4 ms.** With hiccups and an isolated rack on four saturated cores, about 350 were made in 300 ms, and a fifth won their race. The medians of that stall were 629, 558 and 631 ms, against 473, 510 and 585 before. A pause that grows with the time that the refusal took [gained little](what-a-fault-costs-now.md#tried).
- **A failed test of ports is believed for sixteen times its excess.** A busy moment that made one echo 6 ms too slow kept a server from asking for 100 ms, in one trace of a narrow port. That may be the narrow port's worst case. A time that grows with the square of the excess has not been measured.
- **Three copies are not offered.** At 400 servers, a lost rack still stalled them for 1.6 to 3.2 s. On real machines they had 28 wrong drops in twelve quiet seconds, where two copies had one.

The table is from before a copy tested the ports ahead of [racing a deputy](racing-a-deputy.md). A copy that returns behind a narrow link once held a write for 111 ms in the simulator. That was not reproduced: 36 runs gave 15 to 45 ms.
