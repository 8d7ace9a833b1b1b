# Repairing and moving shards

## The problem

A set must get its lost shards back, follow drains and stay spread over racks, and no step may delete a shard that is still needed. There may be 500,000 shards.

## Health is reported, and is not in the log

A unit's stale copy must be in the log, since it would give old data. A shard [matches its digest or is silent](archives.md), so nothing depends on knowing which.
Servers report those that are not whole, and the leader plans afresh from that. A new leader needs no history, and a lost rack costs no entries until shards move.

## Deleting a replaced shard

The plan was a list of dropped shards in the log, as units have. But a server could act on that long after, when the set had lost three more.
Instead the leader asks all the set's servers for their digests, and then tells the old one directly. Until then its shard is surplus, and is taken back if the new one is lost.

## The planner's cost

The first planner compared racks and machines by name, and searched every server for each target. Now it uses numbers, keeps each rack's servers in order, and skips the sets whose servers are all calm.

| 36,000 sets on 1,600 disks | first | now |
| --- | --- | --- |
| Healthy | 111 ms | 16 ms |
| A rack lost | 2,033 ms | 23 ms |

## Rebalancing

The first version looked at the first 64 sets, and only at each one's fullest server. It stopped with a gap of 27% between servers, as the rack rule barred those few moves for ever.
It now tries 512 sets at random in each plan.

## A wrong guess

I expected two servers down to be repaired sooner than one, and wrote a test of it. Two of fifteen trip the brakes, as they do for units, so that test's premise was wrong.
