# Managers that forget

## The problem

Raft assumes that a disk keeps what was synced. Ours may come back empty, or as an old copy, and the
manager cannot tell. With the guard taken out, two things happen in simulation:

- Entry E is on m1 and m2. m2 is wiped while m1 is away; m2 and m3 elect each other, and E is replaced.
  The chaos test reported `m3 applied "c1427" as command 159, where "c1141" was committed`.
- A follower is wiped under a live leader. The leader's next heartbeat names a commit index from the
  follower's former log, and the library panics: `tocommit(206) is out of range [lastIndex(4)]`.

## When may a restarted manager vote?

These were weighed on paper; only the last was built.

| option | why not |
| --- | --- |
| Give a wiped manager a new Raft ID, as the library asks | An old copy of a disk has the old ID and looks whole. |
| Vote once caught up with whoever claims to lead | That leader may be deposed, by a vote that we cast and forgot. |
| The same, after the leader confirms itself by a heartbeat quorum | Fails with five. Candidate C holds our forgotten vote. L, B and D confirm L; D then votes for C, who wins with its own vote, D's and ours, while L, B and we go on committing. |
| Ask just enough others to overlap every quorum (3 of 4) | Fails with five. The one left out is the leader, holding our forgotten acknowledgement of E. None of the three has E yet. One then gets it, E commits, and we help elect somebody without it. It also fails if one of the three is old too. |
| Carry every manager's boot number in every message | Should mend the row above, but boot numbers cannot be ordered without a disk to trust, and it still allows only one old disk in a quorum. |
| **A leader commits an entry without us, or all the others answer** | Chosen. |

The committed entry is what mends the third row: D now holds an entry that C lacks, and refuses its vote.
Hearing from everyone gives a promise that is easy to state, whatever the number of old disks: nothing is
lost while any disk has it. With three managers "everyone" and "enough to overlap" are the same two. The
price is paid with five: after all five stop, four do not carry on without the fifth or `causeway managers release`.

Both ways end in a *floor*, a log position that the manager then votes as though it had. That made three
other cases free. A first start is a census in which everyone is empty, so a wiped manager cannot found a
second cluster. A rotten log is cut at the bad record and becomes an old disk. A release is a census of
whoever is in reach.

## What the leader remembers

The library has no call to lower a follower's `Match`. Removing and re-adding the follower locally would
shrink the quorum for a moment, and the library commits at once on a smaller quorum. So a leader that finds
a restarted follower short of its `Match` starts a new term and campaigns immediately. A follower that
restarts with its log whole causes no election.

Each Raft message names the sending and receiving process. A peer's process is learnt only from the answer
to our own question, because a message that simply arrives may have sat in a cut connection since before a crash.

## Disk writes beside the loop

With writes in the Raft loop, a stalled leader yields for free, but any slow sync is also an election, and
in a lab the managers share a disk with every server. Writes are asynchronous instead, and a leader hands
over only when the others have committed what its own disk has not stored for 1 s. On real processes, with
the 32-core machine's load average near 480, the only elections were the two that we caused.

## Restoring a backup

A backup's placement cannot be used: a copy that it calls current may be stale, and servers delete what
the log does not give them. Refusing any backup whose epoch is behind the servers' would refuse them all, as
every restart takes an epoch. So the placement is rebuilt from the heads on the servers' disks
(`internal/control/placement/restore.go`). Reading the server for this showed that a half-filled copy took the
head of each live write forwarded to it, and so could have looked like the newest.

A log that had itself gone back in time (every manager on an old disk) at first only refused servers that
were ahead of it when they joined. That left running servers unprotected, and gave the operator nothing to
do. Now it enters the same restore.

## Figures

| | |
| --- | --- |
| Failover, mean of 20, virtual time | 0.79 s |
| Longest client stall, one run each on real processes: server killed, paused, isolated; rack isolated | 359, 346, 385; 329 ms |
| The same, server and leader killed; paused | 718; 877 ms |
| 9,000 volume creations; 9,000 generations (`BenchmarkBurst`: 52 nodes, simulated network, 2 ms syncs) | 0.85 s; 0.20 s |
| Leader's computation in one second of storm at 400 × 120 (`BenchmarkStormSecond`: no network or TLS) | 8 ms |
| `TestChaos`, 150 faults a seed, 3 and 5 managers | 1,000 seeds, no violation |

Bugs planted one at a time:

| bug | random faults | directed tests |
| --- | --- | --- |
| No wait after a restart | caught | caught |
| The leader keeps a stale `Match` | caught | caught |
| No sync | 27 of 40 seeds | caught |
| Votes for a log below the floor | 5 of 40 seeds | missed at first |
| Votes again in a forgotten term | missed | missed at first |
| Takes messages meant for its earlier process | missed | missed at first |

We had expected random faults to find the last two, and they did not.
`TestWipedManagerKeepsForgottenPromises` now injects those messages, and catches the last three.

## The rules in full

| event | what happens |
| --- | --- |
| The leader dies or is cut off | Another takes over after 0.6 to 1.2 s of silence. |
| The leader is cut from one follower | Nothing. |
| The leader's disk stalls while the others' work | It hands over after 1 s. |
| Every manager's disk stalls | The leader stays; decisions wait. |
| A write or sync fails | That manager exits with the error. |

A manager cannot tell whether its disk is the one that it last wrote to, so after every start it does
not vote until one of these has happened:

- A leader has committed an entry without it, and it has copied the log up to there.
- It has heard from **all** the other managers, and has the best log among them.

Both take a fraction of a second when the others run. An old, empty or damaged disk needs no command:
the manager copies what it lacks. No committed decision is lost while any manager's disk still has it.

The folder holds one file, `log`: checksummed records, the first of which carries a snapshot. They and their
contents have [versions of their own](../../docs/architecture.md#format-versions).
The file is replaced whole after each 4 MiB of entries, or after as much as the snapshot's size if that is more.
A torn last record is dropped. A bad record that a later one shows to have been synced is rot: the file is
kept as `log.damaged` until the manager has caught up.

When most managers have restarted together, the next epoch and the next generation skip from 1 million to 34 million values, at random, and the log
remembers the last 1,024 such gaps. Two histories can draw nearly the same skip: the chance that one epoch is then missed is the number of epochs since
the skip, in 32 million.
