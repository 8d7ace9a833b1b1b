# One budget for probes

## The problem

An idle gateway sent 560 KiB/s and an idle server 290, nearly all of it padding: every ping and pong had 9 KiB, to find paths that drop only large packets.
Trouble made more. A gateway that missed six servers sent 1,850 KiB/s, one link on probation could take 1,280, and three witnesses echoed 128 KiB each off a doubted server.
On ports of 1 MiB/s, lateness thus caused the probes that [caused the lateness](overload.md).

## The rules

They are in `link/padding.go`.

1. **Visits to healthy links have 52 KiB/s.** They are as frequent as before, and go bare when that has run out, so clean cuts are found as quickly as ever. The link that has been bare for longest goes first.
2. **Most of their padding is 1,500 bytes,** which the usual wrong MTU already drops. One in three has 9 KiB, and one in twelve in a fleet.
3. **Each end pays for its own direction.** At 400 × 120 a gateway answers 67 visits a second, and could not pad them all.
4. **All else has 128 KiB/s, and a thirty-second of the node's traffic:** doubted links, sweeps, handshakes, searches, witnesses' echoes and trials. Pings stop at a debt of 128 KiB, a search's first waves at 256, and tests at 384.
5. **What is answered briskly is given back.** So on a wide network the budget holds nothing back, and it needs no knowledge of the port's rate. What takes over 250 ms costs eight times its size.
6. **A proof is put off, and not weakened.** A search pads one probe in each wave, and sends the rest bare, as scouts. The first of those to echo has its path probed in full.
   A witness says that it cannot tell. Only a ping shrinks, to 1,500 bytes.

## Results

In virtual time, with 6 servers and 3 gateways unless it says otherwise. Ranges are over 6 to 10 runs.

| | before | after |
| --- | --- | --- |
| An idle server; gateway, KiB/s | 294; 566 | 52; 55 |
| A gateway that misses six servers, KiB/s | 1,850 | up to 400 |
| An idle link that drops packets over 1,400 bytes is called cut after, ms | 310–470 | 330–770 |
| Over 8,000 bytes | 310–470 | 340–1,000 |
| A gateway's whole row of 400, over 1,500 bytes | 840–1,010 | 840–1,030 |

On a lab, from the fault on one idle link to its verdict, four times each:

| | before, s | after |
| --- | --- | --- |
| A clean cut | 2.25–2.33 | 2.18–2.35 |
| `--min-bytes 1400` | 2.05–2.37 | 2.20–2.61 |
| That, one way | 2.27–2.33 | 2.25–2.72 |
| `--min-bytes 8000` | 2.24–2.31 | 2.36–2.61 |

**The price** is those 0.2 s, on links that carry no large request. No design avoids it: 9 KiB on each of nine links, five times a second, is 405 KiB/s.
By calculation, at 400 × 120 nearly every visit of a server still has 1,500 bytes. But a single idle link that drops only packets of 1,600 to 9,000 bytes takes up to twelve of its turns to show,
which is over a minute, and a gateway receives about 140 KiB/s while it sends under 64.

## Options

| option | result |
| --- | --- |
| One rate of 16 KiB/s, and any probe goes bare beyond it. This was the first prototype. | Not taken. It pads each link of a small lab once in five seconds, and a bare probe lets a search choose the very path that drops large packets. |
| A search leaves out the probes that it cannot pay for (638211a8) | Where four routes of five are cut every 300 ms, the slowest call took over 250 ms in 10 runs of 48, and up to 523. With scouts it takes 241 at most in 80 runs, as it did with no budget. |
| Trials ramp up, and stop at the first late echo | The prototype dropped healthy copies. A trial now pays for its first step, and already stops when it is late. |
| Visits and trouble draw on one bucket | Rejected on paper: the search for one dead server would end the padding of every healthy link. |
| Padding to the connection's segment size | Not built. It gains nothing on loopback or with jumbo frames. |

**The budget alone does not cure narrow ports.** With gateways that still sent 8 MiB for each unit, servers at 1 MiB/s had 5 to 8 decisions against them, where they had 7 to 9, and 0 to 8 against 6 to 10 when the ports narrowed suddenly.
They served 270 to 520 KiB/s each, against 170 to 420. Every one of those decisions was for a write that had waited for seconds behind other data.

## With the gateways' windows

**Narrow servers still lose copies.** These are the simulation's rows, on three or four seeds. No request failed.

| | decisions against healthy nodes; when sudden | KiB/s served for each port; when sudden |
| --- | --- | --- |
| The windows, and a late answer costs only its size | 3–9; 0–4 | 209–227; 279–388 |
| And witnesses echo only after a quick connection. The gain is near the noise, so "Test a port only after a quick connection" is reverted. | 3–6; 0–4 | 219–297; 310–438 |
| **A late answer costs eight times its size** (chosen) | 1–5; 0–2 | 280–382; 533–566 |
| As a bound, no echo or trial at all, and padding only on visits | 3–9; 0–1 | 396–485; 620–721 |

With the first row's build, on labs that ran side by side, narrow gateways cost `attach` nothing. But narrow servers had 8 approvals, or 11 and three `down`s if sudden, and one narrow gateway failed 57 of a plain client's 64 writes, behind a queue of 8 MiB.
A second run failed 38, beside 6 with the budget alone and 5 with neither.

So there are two faults left.

1. **The copies are lost to data.** A window that grew while the port was wide puts megabytes into it, and a follower is dropped after one to three seconds in that queue. So every [guess at a queue](overload.md#the-special-cases-to-delete) in `transport` stays.
2. **Probes still cost about a quarter of what could be served.** We guessed that an eighth of a port for each node would cost an eighth. But twelve nodes aim at six ports, each answer is as large again, and a relay carries both twice.
   The least pings, each wave's first probe and the probes of offered paths are also sent unpaid. Next, count those and the relays.

## A small ping whose padded pong is lost

`TestAWrongMTUShowsInAFleetsWholeRow` failed in 48 of 640 runs: a link took 8 s. We first guessed that an unpadded visit in flight stood in for the sweep's probe, but deferring that probe changed nothing (32 of 480).
Each end pays for its own direction, so a bare ping can get a padded pong. The ping arrives, and to its sender the peer is merely late. It tells the peer, which probed only a link that it watched or used.
Now it probes any, and none of 480 runs failed; the slowest took 1.03 s. Real servers watch their gateways, so this concerned other pairs. Having the test's servers watch too also passed, but would no longer have tested the sweep.
