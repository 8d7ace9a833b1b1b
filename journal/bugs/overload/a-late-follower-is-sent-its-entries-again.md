# A late follower is sent its entries again

**Found by** [the run at full size](../../design/the-time-after-the-relief.md). **It is open.**

## How it showed

Among 520 nodes, the leader sent one follower about 65 MB/s for over 80 s, where 8 MB/s is usual. That follower stayed 60 to 170 entries behind, and now and then lost sight of the leader. The log held large entries: the raised floors of thousands of units.

## What a test shows

Once a message to a follower has been dropped, Raft probes it. Each answer to a heartbeat then sends the same entries again, up to 1 MiB or one larger entry. Only the answer to an append ends that, and that answer waits for the follower's disk, while the answers to heartbeats do not.
Each `Confirm` sends a heartbeat too, so a busy leader repeats itself far more often than 20 times a second. The link delivers every copy.

`TestALateFollowerIsSentAnEntryOnlyOnce`, an expected failure, cuts a follower off for 2 s. Its disk takes 400 ms, one entry has 256 KiB, and the leader confirms about 200 times a second.

| | sent to the follower |
| --- | --- |
| No cut | under 0.5 MB |
| After the cut, 350 runs | 18 to 26 MB |
| The same with the fix below, 10 runs | 2.4 to 2.5 MB |

In a traced variant with an entry of 1 MiB, all 84 repeats were sent in the probing state, from one index. With no confirmations there were 7 and 18. About one play in 100 shows no repeats, for a reason that we did not trace, so the test tries up to three.

Our first test misled. It cut only the link to the leader, and counted 3 MB. But the entry had gone once, by a detour, and the rest was the link's own traffic, probably its test of the healed path. So the limit leaves room for that.

## What is only a guess

That this is what happened at full size, where Raft's messages were not traced. 65 MB/s would be about 65 full probes a second. In the test the repeats end with the disk's first answer. To last 80 s, they would have to delay the follower enough that `transmit` drops another message, or `step` another append, and the probing starts again. No test shows that circle.

## The fix to try

In `transmit`, skip an append with entries if one with the same term and previous index went to the same process within the last second, and do not report the follower unreachable for it. Raft copes with loss, so safety does not rest on that time.
A draft gave the table's last row, and was run against no other test. Its cost is that an append which the follower dropped is repeated up to a second later. Waiting only for the link's reply would not do, because `receive` replies before the disk has the entries.
