# When `unavailable` is 0

**The problem.** The runbook says that 0 means clients are served. The count came from the log alone, so it was 0 with both disks hung,
with every gateway cut off, and with no leader. It now rests on reports: a copy that can serve, and gateways that have a route and no request stuck.
A missing report gives "unknown". The chaos runs ask every second, and fail on one answer of 0 late in a wait that ends in `EIO`.

That check and the steady patterns found five more false zeros. For the first two we loosened the check, and later put it back.

| false 0 | cause | now |
| --- | --- | --- |
| Seed 20 in 3 of 54 runs, and pattern 194 | An attach's request goes from gateway to gateway and outlives their restarts, so none saw it wait. | The attach tells the gateways. None in 140 runs of the seed, or 60 of the pattern. |
| Seed 14 | A restarted leader has no report from a gateway that is down, and the log lists no readers. | Every unit is unknown until that gateway returns, or is drained or removed. |
| Seed 51295 | A reader connected after its gateway's last report before a cut. | A new connection brings a report forward. |
| Seed 52425 | A new leader answered before its first step had listed a down gateway's clients. | It lists them as it starts. |
| Seed 50422 | One host read a volume through two gateways. Its second connection was taken for the first one's return. | At first a limit, and the runs' rivals used another host. [Now unknown](../bugs/owners/second-connection-passed-for-a-return.md). |

**Wrong guesses.** We blamed seed 20 on the 2 s in which a restarted copy collects receipts. A trace showed every copy already trusted.
Then the attach told only the gateway that had its heartbeat, and pattern 194 still failed in 6 of 60 runs: the managers did not hear that gateway. It now tells each in turn.

**Not built.** The log could list readers, which would narrow seed 14 to their volumes, but a reader would then need a leader to connect.
A lost client could count until its own gateway returns, which would cure seed 50422, but every ordinary reconnection would then leave its volume unknown.

Gateways once tested their routes to idle servers for this count. [They no longer need to](changing-gateways.md#one-way-round-a-cut).
