# Requests through attach got EIO when every gateway's port was narrow

**Found by** an independent tester (a model), on real processes. The fix for [one narrow port](narrow-gateway-port.md) had covered only plain clients.

**How it showed.** Three gateways' ports dropped to 2 MiB/s while nine workstations each moved 8 MiB. Nothing was served, and requests got `EIO`. The gateways took 1,800 pieces for 72.

**Cause.** A gateway with a full port gave each late piece back, so that `attach` could try a better one. There was none, and each try left its data in another full port.

**Fix.** A forwarded piece says whether it has been given back before. If so, a gateway whose port is full lets it queue.

**Test.** `TestRequestsThroughAttachWaitWhenEveryGatewaysPortIsNarrow`. On real processes, one run each at 2 and 3 MiB/s had no error in 125 s, with waits of up to 93 s.

**Cost.** One byte in a forwarded piece's header. If two ports are full, a piece can wait at the second though a third is free.

**What is left.** At 1 MiB/s one run served nothing, and every request got `EIO` at the limit of 120 s. `eio-behind-very-narrow-gateway-ports` showed that until [pieces backed off](../../design/allowing-for-queues.md).
In a trace, one read was sent to its server 7 times in the first 2 s, before any gateway had measured its queue. Each copy's answer then had to cross a narrow port.
The copies have three sources. `attach` moves a piece back and forth between two late gateways, dozens of times in the first second. Gateways give pieces back before they know that their own port is full.
And the managers, who see links come and go, change primaries up to 25 times in a run, and each change sends every waiting read again.

**What failed.** None of these is in the code. The simulation had nine workstations with one 8 MiB request each, and failed without them. The real runs were on a loaded machine, up to three at a time.

| rule | simulation, runs with no `EIO` | real processes |
| --- | --- | --- |
| A large piece that has moved stays for 1 s, then 2, 4 and 8 | 0 of 3 | not run |
| That, and it counts as given back, and stays behind a known queue | 2 of 3 | 0 of 1 |
| From its second move, one byte goes in its place until a gateway answers | 4 of 4 | not run |
| That, and it counts as given back, and stays for 1 s once it is sent whole | 8 of 8 | 0 of 1 |
| That, and it stays behind a known queue | 3 of 4 | 1 of 2 |
| That, and one byte also goes after a give-back, and a read behind a full port stays with a former primary | not run | 1 of 1, with a wait of 118 s of the 120 |

The last is four new rules for a margin of 2 s, and can leave a read with a server that has died. The runs that passed had at most two changes of primary, so the next thing to try is for the managers to change none for a gateway whose port is full.

**A copy in a new queue.** A gateway uses a stand-in for a large piece that comes again while its primary is late. `TestAPieceThatComesAgainLeavesNoCopyInANewQueue` counts six copies without that rule, and one with it.
