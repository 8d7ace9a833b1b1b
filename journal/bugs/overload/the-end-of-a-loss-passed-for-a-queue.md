# The end of a loss passed for a queue

**Found by** `TestLossySeeds/3`, under CI's fixed schedule, at ddc66e6a8.

## How it showed

Two clients of one gateway, whose units had no route, got no `EIO` in 20 s, and gave up their connections. The deadline is 15 s.
The report's stall of 63 s misled: it counts from when a request fell due, and so includes the clients' backlog. Nothing was lost, and no answer was wrong.

## Cause

A build that printed each overdue piece and each credited round trip played the same schedule. The pieces had an [allowance for queues](../../design/allowing-for-queues.md) of 19.7 s, and the whole run had credited one trip.

A server lost half its packets for 5 s. Another gateway's connection to it had resent 20 packets of 35 at its last brisk pong. The next ping waited 5.6 s, long after the loss had ended, because the pong was waiting out the server's time-outs.
Meanwhile the gateway sent 24 packets and resent none, which is the mark of a queue. The trip of 6.3 s earned 25 s, and pongs spread that to every node.

[The guard against loss](loss-passed-for-a-queue.md) judged only the packets since the last brisk pong, and remembered loss only on a link that already seemed to have a queue. So it had not noted the 20 resends.
We first suspected the newest changes, such as the managers' patience and a read beside its ask. They had only changed the schedule.

## Fix

A connection remembers for 10 s that it lost heavily with no queue in sight (`priorLoss`, in `health/resends.go`). In that time its first late pong earns nothing, and the next one counts. A proof of a queue still counts at once.

**Tests:** `TestTheLastLatePongOfASpellOfLossEarnsNoAllowance`, and that seed.

## Cost

A queue that forms within 10 s of heavy loss, and gives no proof, earns its allowance one ping later. No system call is added.

## What remains

If only the peer's packets were lost, this end's counters show nothing, and one very late pong can still pass for a queue. The simulated TCP makes that likelier than a real one, as the earlier entry says.
`TestALatePongAfterLossOfOnlyThePeersPacketsEarnsNoAllowance` shows it, as an expected failure.
