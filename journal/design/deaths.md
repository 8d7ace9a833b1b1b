# How soon a silent server is given up

**The problem.** When a server dies, every request to its units waits until the other copies may go on alone. That was the
longest stall that a workstation saw: 350 to 500 ms in the lab, about 1 s for a deaf server, 1.5 s for one that died just after
congestion, and 1.2 s with the leader. On 59 separate machines an isolated rack of five cost 1.2, 4.2 and 9.9 s. In the worst of
those runs the leader approved units one at a time, and its followers lost it.

Asking sooner is easy. The price is a false approval, which puts a healthy server's units on one disk until they have rejoined. We rank
that above any stall. [The earlier choice](approval-speed.md) of one fixed wait is what this replaces.

## Where the time went

Traces of a 12-node lab, in ms after the fault:

| step | b0dc396, a rack paused | first prototype, a server isolated |
| --- | --- | --- |
| First hint from a gateway | 61 | 23 |
| First survivor asks | 226 | 48 |
| Last survivor asks | 295 | 67 |
| Witnesses done | 353 | 76 |
| Committed | 354 | 78 |
| Gateways know | 359 | 83 |
| Worst request | 513 | 82 |

The log and the deltas cost under 10 ms. The rest was timers in series, each unit's own 20 ms tick among them, and then a drain of up to 160 ms.
The drain was long partly because every link raced TLS handshakes through relays to the dead server: the lab went from one busy core to four.

## Two prototypes

**The first waited 30 ms, and its witnesses 20.** Over six kinds of death its median was 130 ms against 400, and 98 with the relay races turned off. A deaf
server cost 127 to 141 ms. In three minutes of full load, starvation and throttling at 12 nodes it blamed nobody, and we took that for evidence. It was not:

| | b0dc396 | first prototype |
| --- | --- | --- |
| Healthy servers marked down on 59 machines, in heavy large I/O | 0 | 3, 12, 4 |
| The same at 400 × 120 on one machine | | 238, 82 |

Of 144 false verdicts in one fill, 89 rested on one witness and 39 on two. Of 2,136 answers of "not reached", 1,219 came from a witness that first needed a handshake with
the suspect, and 902 from one whose ping the suspect's kernel had already acknowledged. So nearly all were about a machine that was plainly alive.

**The second asked the suspect's kernel, and needed a majority.** A bare TCP connection that is accepted shows a machine that lives, and its process then got 200 ms more.
That gave no false verdict in five runs at 400 × 120, and three in one. A paused rack took 608 ms, and a killed one 476, since a killed process keeps its sockets for a while.

What else they taught:

- **A refusal must be final.** The asker used to repeat a refused request for 500 ms. With short probes each repeat was a new trial, and one suspicion had five.
- **Witnesses must not start afresh.** When each round drew new ones, each began its wait again, and a paused rack stalled for 3.5 s.
- **One pause is not lateness.** A server that had been paused for 650 ms excused others' silence for 375 ms afterwards, so a death just then cost 420.
- **A refused connection comes too late to be the proof of a kill.** The kernel tears down a process's asynchronous I/O before it closes its sockets, which took 63 to 105 ms. A power loss refuses nothing. [That delay has since been removed.](killed-servers.md)
- **Reads without an approval would not shorten the longest stall,** since writes wait as long. Not built.
- **Telling everybody delayed the few who mattered.** At 400 × 120 a lost rack made gateways decode 913 deltas with 170,000 records in 0.65 s, though no request waited for any of them.
  Faster watches made that worse. Fewer probes, cores for the managers and a fleet of half the size each left the stall at 600 to 800 ms. Holding the deltas back gave 101 to 187 in a rested lab.
- **A starved leader kept itself busy.** Askers gave up after 500 ms and asked again while it still worked on their old requests, which once took 4 s.
- **A quick approval needs a quick rejoin.** Each approval used to cost 2.1 s on one copy, however short the pause, because the resync waited for the verdict to lift.

## What was built

| step | rule | why |
| --- | --- | --- |
| Hint | A gateway tells the secondary once the primary has owed a pong for 10 ms. | It costs one ping. |
| Suspicion | After 20 ms, or three times the link's recent delays, a server asks for all that it shares with the partner. | One request for a pair, and no unit waits for its own tick. |
| Witnesses | Six probe for 20 ms at a time, and open a bare connection. Most must miss: once if no connection is accepted, and for 240 ms if one is. | A kernel answers for a late process. Time is counted in their probes, so a late leader adds none. |
| Recall | Before a conviction, the gateways and the suspect's partners are asked when the suspect last answered it. That must be 50 ms ago. | See below. |
| Noise | The leader remembers the longest silence that a suspect has come back from, and waits two or three times that. | See below. |
| Commit | One confirmation and one entry for all requests that still have an asker. | The log's work does not grow with the number of askers. |
| Outcome | The survivor answers the hint with the signed records. | No request waits for a delta, so deltas can wait. |
| Rejoin | A partner is filled as soon as it answers, or in a fleet at a moment drawn for each pair. | The verdict was never part of a rejoin's proof. |

Only the moment of asking has changed. An approval is still a compare-and-swap on the unit's epoch by a trusted, current copy, which is safe at any time.
The leader never degrades a unit by itself, since only the survivor knows that it is trusted.

**The recall is new.** Asking the kernel tells a late process from a dead machine, but not a full port from one: the connection waits in the same queue as the probe. A port
is full because the server is answering somebody, and among 520 nodes that one is seldom a witness. The old defence was a 20 s memory of queues and a 0.6 s allowance for any
server whose packets still arrived, which is what made a deaf server and a death after congestion so slow. The recall counts only answers and large frames, which a deaf server soon stops sending.
It costs a message to each of those, but only when the witnesses have already convicted, and one covers all the suspects of the moment.
At first it went to every node. Among 260 separate machines an isolation then took 190 ms to decide, and meanwhile the leader heard nothing from a follower for 79, so we take it to have been swamped.
Each late answer also drew a ping, and then a search, which a recall no longer does.

**So is the memory of noise.** On separate machines we have seen the network go silent for 0.25 s. No evidence tells the first such dropout from a death, but the second is no surprise.
Hiccups of whole machines and of processes are remembered apart, so a starved fleet still gives up a dead machine quickly.
A restart is no hiccup. When one within 250 ms counted, the next dead machine cost 207 to 360 ms.

**Deltas have an urgency instead of a switch.** The prototype held all deltas back for 3 s after any death, in fleets of over 64 nodes, which also delayed fences and new volumes by up to 2 s. Now each epoch
says whether it is only about a failover. Those wait up to 2 ms for each node in the fleet, and any other epoch takes them along at once. The exception is a server that has become, or stopped being, a current secondary.

**The election keeps Raft's time-out, and adds an early try.** We did not try simply shortening it to 200 ms, since no election could then finish where a sync takes longer than that. Instead followers forget
a leader after 200 ms and campaign once each, 50 ms apart. The pre-vote makes that harmless while most of them still hear it.

## Results

`causeway bench cuts --against` b0dc396 at 73a3e08: 12 nodes on four cores of a quiet EPYC, in a tmpfs, 1,200 requests a second with video, every answer checked. Longest request in ms, three trials.

| fault | b0dc396 | now |
| --- | --- | --- |
| A server isolated | 536, 402, 430 | 122, 77, 77 |
| A server deaf | 625, 880, 1,042 | 136, 96, 81 |
| A server killed | 440, 332, 377 | 130, 142, 135 |
| A server paused | 573, 352, 412 | 216, 192, 192 |
| Killed, paused and isolated, just after congestion | 1,372, 1,213, 1,264 | 132, 189, **390** |
| A rack isolated | 503, 512, 437 | 106, 89, 105 |
| The same, just after another server's pause | 5,720, 5,376, 5,137 | 94, 91, 91 |
| A server and the leader: killed, paused, isolated | 1,210, 1,000, 1,127 | 317, 450, 320 |

In the row after a pause, b0dc396 still had units on one copy when the rack went, and they waited for it to return. So the quick rejoin is worth more than the seconds that it saves.

Later, at b00b87f on three cores and alternating with eb3fe03: an isolation cost 75, 78 and 80 ms against 94, 83 and 71, and a rack's 72, 98 and 126 against 81, 101 and 97. So those have not moved.
Just after congestion a kill cost 54, a pause 402 and an isolation 71. With the leader the three cost 294, 343 and 263.

## Both sides of the trade-off

One server of six is paused, or cut from everything, in the simulation under load. Each cell is one run: the longest request in ms, and then the ms for which any unit was on one copy.
`suspect-after=50ms` is in effect the first prototype, which did not wait for a late process.

| absence | b0dc396 | default, process paused | default, machine cut off | `suspect-after=50ms`, paused |
| --- | --- | --- | --- | --- |
| 40 ms | 41, 0 | 37, 0 | 77, 0 | 41, 0 |
| 70 ms | 72, 0 | 71, 0 | 52, 95 | 53, 95 |
| 100 ms | 98, 0 | 94, 0 | 56, 106 | 59, 106 |
| 140 ms | 141, 0 | 143, 0 | 63, 190 | 64, 158 |
| 200 ms | 203, 0 | 165, 106 | 52, 265 | 53, 233 |
| 400 ms | 304, 2,121 | 156, 328 | 62, 466 | 57, 433 |
| 2 s | 278, 3,794 | 152, 2,140 | 51, 2,234 | 55, 2,214 |
| On one copy, the six short ones together | 2,121 | 434 | 1,122 | 1,025 |

b0dc396's figures for a cut were within 20 ms of those for a pause. So a run of mixed hiccups spends less time on one copy than it did, but **a single pause of 160 to 280 ms, or a first dropout of 50 to 280 ms,
cost 0.1 to 0.3 s on one copy where it had cost none.**

### A process gets its 280 ms back

No evidence tells a pause of 200 ms from one that lasts, so this is a real trade-off. We had kept the short wait partly because it also bounded the stall of a kill, which now has [evidence of its own](killed-servers.md).
Both were built, and played in the row `server-hiccup`: 12 nodes on three cores, one trial a cell. Each cell is the longest request in ms, and the seconds on one copy.

| pause | b0dc396 | 150 ms (25859d4) | **280 ms** |
| --- | --- | --- | --- |
| 150 ms | 158, 0 | 191, 0 | 198, 0 |
| 200 ms | 217, 0 | 183, 0.10 | 248, 0 |
| 250 ms | 270, 0 | 192, 0.16 | 305, 0 |
| 300 ms | 350, 0 | 177, 0.26 | 387, 0 |
| 350 ms | 296, 2.14 | 183, 0.31 | 329, 0.15 |
| 400 ms | 325, 2.17 | 185, 0.37 | 357, 0.21 |
| 500 ms | 328, 2.12 | 193, 0.42 | 330, 0.37 |
| On one copy, all ten from 50 to 500 ms | 8.61 | 2.00 | 1.04 |

A false approval outranks a stall, so the long wait was chosen. No pause now costs more time on one copy than in b0dc396, and a process that stops for good costs about 350 ms instead of 190.
`suspect-after=30ms` brings the short wait back.
The 30 to 40 ms by which the unapproved pauses exceed b0dc396's went on echoing the padded probes that had piled up meanwhile. Probes have since lost their padding.

**A silent machine keeps its 50 ms.** The same trade there would put an isolation back at 300 ms, which is the stall that this work set out to remove. `suspect-after=380ms` is that choice.
So a first dropout of 50 to 280 ms still costs 0.1 to 0.3 s on one copy, and a run of mixed ones half of what it did. The memory of noise excuses those that follow.
On 61 and on 293 separate machines, with round trips of 2 to 5 ms and hiccups of 30 to 45, no healthy server was marked down.

## Waits that bought no evidence

| wait | cost | now |
| --- | --- | --- |
| A new leader's witnesses began their wait for a paused server afresh | 688 ms with the leader paused too | They count what their links have already waited. It takes most of them, since one may have a cut of its own. |
| The last of the lengthening probes overshot | up to 65 ms | It ends with the wait. |
| Survivors looked for a new leader every 60 ms | asks spread over 40 ms | Its first call wakes them. |
| A gateway sent a second hint only if it named more units | up to 100 ms in a rack's death | It does if it names another. |
| A gateway that was late itself withheld its hint | 380 ms, once, in a fleet | Not if the primary's kernel is mute. |

What is left of an isolation is 10 ms until a ping, 20 for the survivor, 20 for the witnesses and under 10 for the log and the reply. To shorten any of the first three is to approve shorter dropouts.

**Reads still wait for the failover.** They need not, in principle. The log could confirm in place of the silent copy: if the unit's epoch still stands at a moment after a read arrived, nobody else has acknowledged a write.
A primary could use that at once. But half of the reads go to the silent server. Their secondary would need all of the primary's read path, with its ranges, fences and repairs, and a slow partner would send the fleet's reads to one leader.
In the traces writes waited about as long as reads, so the longest stall would stay. It was not modelled or built. It is the way to spare playback the 350 ms of a paused process.

## What went wrong on the way

- **We capped the memory of noise at 250 ms,** the old wait, thinking that nothing longer was noise. In a fill at 400 × 120 on an oversubscribed machine, silences of a second ended by themselves, and 22 healthy
  servers were marked down. For a late process the cap is now 2 s. While that memory is high, a partner that does not answer the leader either needs witnesses even after `stall-after`.
- **A witness that overslept abstained.** On busy cores most probes were then thrown away, and three servers of a lost rack were still unjudged after 450 ms. It now gives its readers time to catch up, and then testifies.
- **The recall first counted only answers.** One server was throttled to 1 or 2 MiB/s in the middle of 800 MiB/s of load. Its port filled with its own writes to its partners, and it was marked down in 6 labs of 6, against 0 of 4 for b0dc396.
  Counting large frames, and giving 750 ms to a server that has just shown life behind a queue, brought that to 5 of 8. **That was a miss,** [since mended](full-ports.md), and at 4 MiB/s it was 3 of 3. Where we traced it, nobody had an answer or a large frame
  from the server for 50 ms, or in two cases for 900. The old rule, that any packet at all earns 0.6 s, would cover the first kind, and would put a deaf server back at 0.9 s. At 12 MiB/s, or with all servers throttled
  to 4 or 12 MiB/s, 8 labs gave no verdict and no approval.
- **Survivors probed their dead partner for 4 s, to refill it sooner.** A probe that somebody waits for is a full search, which ends in a survey of the fleet. A rack of 20 made about a thousand. They now only listen.
- **The classifier lifted 19 of a lost rack's 20 verdicts after 2 s,** because most idle links to it were still reported up. A verdict on a server that stays silent now needs 10 s of that.
- **On saturated cores the leader heard no witness for seconds at a time.** We blamed the sweeps that it sent while holding a lock, and moved them, which changed nothing. A dump of its goroutines showed
  no lock held, but 246 handshakes that it had begun and nobody had answered. The machine then had 1.46 million sockets, against 130,000 in health. We did not find whose they were, but each
  round was opening up to 350 connections a second to a starved server. Probes now lengthen with the round's age, so a round of 3 s has under 20 where it had 150.

## Misses

- **A paused process costs 330 to 400 ms,** by choice. In four traces it was convicted after 309 to 321, and the rest was the backlog.
- **A deaf server costs 103 to 197 ms.** It must acknowledge nothing for 80 ms, which is what tells it from [a throttled one](slow-servers.md).
- **Many units on few cores.** With 2,400 units and 27 nodes on three cores, a rack's isolation cost 188 ms, its kill 145, and their returns 188 and 307. Profiles of an earlier build showed the cores 90% busy, with nothing that stood out.
  One resync at a time for each pair did not help: the returns took 318 and 495. With 36 units a rack's return took 11 to 39 ms in 14 trials of 15 and 97 in the other, and a drain 12 to 25.
- **A rack of 20 at 400 × 120 misses its 250 ms, and its return misses by more.** All 523 nodes shared 24 cores. In one trace the 20 convictions came 70 to 330 ms after the first hint. Each recall of 500 nodes took
  15 to 40 ms there, and they run one after another. The longest request was at the return. With refills spread over 3 s it took 3,848 ms, and three healthy copies were dropped. With 8 s it took 839 ms and none was,
  for 13.9 s on one copy instead of about 10. Those are single runs. The 839 began before any refill, among 3,500 handshakes, and both runs predate the fleet's shared limit on replacing connections.
- **Creating a volume was not timed at 400 × 120.** The pace of watches allows one each 0.09 s there. At 100 simulated nodes, twenty in a row take under 25 ms each.

## Pauses that quick drops hid

Once two copies could be dropped quickly too, `TestGrowingStarvationIsNoDeath` failed in 13 runs of 176. A build that printed each round showed why: if quick drops served all of a paused server's clients, nobody asked for probers.
So the leader never timed that pause, and took the next, longer one for a death. It now also times the silence of a server that it has dropped quickly, by the ping that is already under way. The test then passed 122 runs of 122.
