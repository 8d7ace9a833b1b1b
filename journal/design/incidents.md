# Incidents

**The problem.** One server's cut made 171 decisions. A double fault of 28 s, which left 23 units unserved and gave a viewer `EIO`, made none that said so.
Afterwards the page said "All is well", and only the workstation's log knew. Decisions record what the managers did. Operators are asked who was hurt.

## Where they are kept

| option | for | against |
|---|---|---|
| Derive them from the decisions when asked | Nothing new is stored. | Outages, errors and overloads are in no decision. |
| Put them in the log | It is replicated already, and is in backups. | An open incident changes each second, so its commits would queue with those of a failover. Every field would be a format that must replay for ever. |
| Each manager keeps its own | Nothing is copied. | Only the leader knows which units are unserved, and numbers would differ between managers. |
| **The leader writes, and the others copy** | No commit, and one numbering. | A file and a call of their own. |

Only the last was built. A copy carries its bookmarks: the last decision read, and the last second of harm read from each gateway's process.
A new leader takes the fullest copy among most managers, and reads on from there. So the second that was not copied is read again, no error counts twice, and nothing needs merging.
Gateways keep their last 600 harmful seconds, with ages in place of times. That is how errors from a time with no leader are recorded afterwards.
A report carries only the number of the last, so the leader asks no gateway whose clients are well.

Each manager saves the file every 10 s while an incident changes, and as it stops. A calm cluster writes nothing.

## What belongs together

- *One incident at a time* is the simplest rule, but among 48,000 links one is always bad, and its incident would swallow the month.
- *By shared nodes* alone splits a rack into its servers.

So a fault joins, in this order: the incident that already has it; the one that had it within a minute; one that began or turned within 10 s; one that has another fault of its node, other than a link.
Two unrelated faults within 10 s become one incident, which lists both. A second server's death minutes later is a second incident, and has the outage.

Harm goes to an outage, else to what has just turned, else, if it is errors, to a full or bad disk, else to an incident whose clients were still suffering.
A verdict that merely stands explains nothing, since the cluster has gone round it. Otherwise serious harm opens its own incident, which names the busiest clients.
That is no proof of blame: they may share no server with the victim. Slight harm waits 10 s for a verdict to claim it, since the stall comes 2 s before the verdict.

Time without a leader is recorded by the next leader, from when any manager in reach last copied from one. So it is up to two seconds too long. If all have restarted, it counts from the first start, and says so.

## What it costs

Finding the unserved units visits every unit under the lock that a failover needs. So the leader first makes a cheap test, which is false while just one rack is in trouble,
and rests 500 times as long as a count took, up to 10 s. With 400 servers down and 9,000 clients failing, a step of the book takes 19 ms, outside that lock, and the incident takes 5 KB.

## Wrong guesses

- The first version said "no client was seen to be hurt" of a dead gateway, since the only witness had died. It now says how many clients that gateway last had.
- A long time without a leader, and the failover that it had held up, were two incidents: the gap's end did not count as a turn.
- A cluster's restart, 11 s after an outage of 2 units, made that one of 24. An outage or stale copy now goes with a fault that has just begun, before its own last time.
- A gateway was cut off for 25 s. As it returned it told of a stuck request, which opened a second incident, an outage of "0.0 ms", and that took its client's error.
  A cause's end counted as a turn only from the next look. It now counts in the same one.
- At first a leader timed that gap by itself. One that had just restarted called 49 s without a leader 743 ms, in 1 run of 30.
- Two floods within a minute were one incident, which named only the faster one's client. Harm now resumes an incident only if that one's busiest client is busy again.
- Errors from while every manager was stopped had "no new fault", since the stop was dated from the restart. Serious harm that no leader had read by then now goes to the stop.
- Servers that failed by turns read as if they had failed together. The summary now gives the most at one time.
- A story compared the copies as soon as the new leader showed no degraded unit, and failed 3 times in 30. The primary alone had a write that had failed, and had yet to meet its restarted partner.
  A read at that moment waited 313 ms for the decision, and the copies were equal after 349 ms. The story now writes first.

## Limits

What a gateway has not passed on dies with it. A verdict that comes and goes between two looks, a second apart, is missed. If all managers lose power, so are the last 10 s, unless gateways and the log still have them.
