# Players that fill a buffer, and the table of overload

## The problem

A player begins by reading as fast as it can. [The scheduler](yielding-to-streams.md) took that for greed and gave it an even share. Beside many greedy clients that is less than it needs, so it never showed any slack.
The same befell a stream that met another in its first second, in over a tenth of the outline's seeds.

## The rule

Only more service can tell such a client from a copy. So a heavy client is **hurried** for its first 10 s without slack, if it is sequential and has at most 6 MiB outstanding.
It has its own window, with a target of at least 20 ms. Floods yield to it, and it yields only to a stream that is behind.

In outline, on 20 seeds on which we also chose the rule: streams' lateness in ms at the median and the 90th percentile. Each row is a different build.

| | `reads` | `players`, who all start at once | `shallow`; its evenness | one player beside twelve greedy clients |
| --- | --- | --- | --- | --- |
| Without the rule | 116, 3,526 | 2,767, 7,696 | 186, 628; 47% | stays late |
| For 5 s only | 109, 1,581 | 156, 6,191 | 206, 1,924; 31% | |
| With the floods' own targets and weights | 106, 179 | 221, 3,915 | 202, 439; 35% | stays late |
| Those at twice the weight, much as built | | 183, 3,878 | | catches up, 6 seeds of 6 |

**It costs evenness.** For 10 s a new shallow copy gets several times an older flood's share. Among twelve that start together, the slowest got about 20% of the fastest, against 60.
When every player starts at once, some still stay late. With no flood at all they are 156 and 1,733 ms late.

We hoped that it would replace the arrears. Without them `shallow` had 4,746 ms at the 90th percentile. Making newcomers hurried after 1.5 MiB, and not 6, did as much harm.

## The flood's share

Longer targets buy little. These are 30 seeds of `mixed`, with ports that let 128 KiB through at once, as a lab's do.

| | streams late, ms | share |
| --- | --- | --- |
| As built | 86, 152 | 88% |
| Ports with no burst | 100, 169 | 79% |
| 4 ms while a client is delayed, not 2 | 122, 156 | 85% |
| 2 ms while one is behind, not 0.5 | 110, **507** | 91% |
| Yielding from six times the target, not three | 111, 181 | 89% |
| Heavy pieces of 64 KiB | 94, 169 | 87% |

So nothing was changed. On a quiet machine whose other cores ran other labs, twelve seeds with clients in Python gave the flood **66 to 92%**, and 83 in the median. Five reached 85.
Streams were 66 to 132 ms late in eight, and 158, 198, **318 and 764** in the rest. The flood does worst on the narrowest ports and at depth 16, where we think that its requests gather at one server.

`bench overload`, seeds 91 to 93, on six busy cores:

| row | streams late, ms | share, % |
| --- | --- | --- |
| `flood` | 71–113 | 68–86 |
| `flood-attach` | 60–238 | 60–77 |
| `flood-cut` | 68–140 | 68–83 |
| `flood-kill` | 57–282 | 68–88 |
| `flood-many`, three runs of seed 1 | **3,893–9,820** | **7–16** |

The last has 120 gateways, and had no error or false decision. Its 129 nodes shared those cores, spent most of their time in the kernel, and logged pauses. So the cause may be the lab, and is not known. One run of 4cb8ab0a gave 5,224 ms and 16%.

## A quiet volume beside hot writes

Three runs of 2 s each, on that quiet machine. The targets are 8 ms and 90%.

| | quiet p99, ms | the hot volume keeps, % |
| --- | --- | --- |
| As built | 11, 11, 10 | 88, 80, 81 |
| A client is delayed from 2 ms, not 5 | 10, 7.5, 8.7 | 107, 78, 108 |
| That, with half the writes' target | 6.8, 7.2, 5.9 | 80, 82, 68 |
| That first change, with a window of at most 3 MiB | 6.1, 7.5, 5.9 | 93, 75, 87 |
| **Small reads and their confirmations take the second lane** | 7.5, 8.4, 7.2 | 100, 98, 99 |
| That, delayed from 2 ms | 9.2, 8.4, 11 | 99, 94, 93 |

So a small read does wait in the connection, and not only for processors as we had thought. The second lane is 0671569a, which is reverted: each such pair would need two detours at a cut, and we have not measured those stalls.

## What comes next

1. Time cuts beside hot writes with that commit, and keep it if they hold.
2. Run `flood-many` on separate machines. The table still has no row for capped disks.
3. Let servers pace heavy replies by their port's rate. Windows at the edge cannot keep a port both full and free of queues.
