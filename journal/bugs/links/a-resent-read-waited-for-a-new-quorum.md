# Under heavy loss, each repeat of a read waited for a new quorum

**Found by** the script of an independent tester (a model), rerun once [a quorum confirmed each read](../../design/a-quorum-for-each-read.md) of an only copy.

## How it showed

An only copy lost 65% of its packets on every link, for 100 s. Reads took about 3 s, where they had taken 0.5 with the lease. Two runs of 12 had an `EIO`.

## Cause

The first guess was wrong: that the copy took a slow quorum for a silent one, and refused. With prints, that happened in none of 12 runs, two of which had errors. A quorum took 0.7 s at the median.

1. At such loss the gateway's link keeps changing its route, and sends its calls again. The copy took each for a new read, and asked a new quorum. So a read needed one route to outlast a whole quorum.
2. Only a node that makes calls noticed loss, and gave its new connections TCP's short time-out. The two following managers accepted 249 connections in three runs, and 6 had it. So their votes waited 200 ms after a loss, and then twice as long each time.

## Fix

1. A read counts from its first arrival. The link's number for a call names it, so the wire is unchanged. `replica/resent.go` has the argument.
2. A node also shortens the time-out when it had to resend twice in a handshake that it accepted, unless it knows of a queue.

Twelve labs shared four cores in each round, beside other work that varied. The samples are small.

| | median read, s | longest read, s | runs with `EIO` |
| --- | --- | --- | --- |
| Neither | 1.1 to 1.8 | 13 to 19 | 1 of 3 |
| A draft of the second alone | 1.3 to 3.0 | 10 to 17 | 1 of 3 |
| The short time-out always | 1.1 to 2.8 | 9 to 14 | 0 of 3 |
| That, and 16 questions in flight | 1.9 to 2.3 | 9 to 11 | 0 of 3 |
| The first alone | 1.9 to 2.7 | 8 to 14 | 0 of 6 |
| Both | up to 2.3, mostly about 1.5 | 6 to 15 | 0 of 24 |

The medians count the quick reads before the loss takes hold, which flatters a build that answers few. A reader finished 20 to 29 reads with neither, and 39 to 75 with both.

## Tests

`TestAnOnlyCopyIsServedThoughNoRouteLastsAsLongAsAQuorumTakes` failed five times of five without the first. `TestASlowQuorumsWordOnOneReadServesNoOther` does so if two calls share a name, which `TestNoTwoCallsShareAName` also guards.
The simulated network has no short time-out, so `TestLossesInAnAcceptedHandshakeShortenTheRTO` checks only the second's rule.

## Cost, and what remains

While quorums take over 100 ms, an only copy remembers up to 1,024 reads. Every call carries one more pointer. Not timed.

Reads are still three times slower than with the lease, since a quorum must answer over the same lossy port. Only a clock would spare them that. A wait can by chance still reach the deadline.
