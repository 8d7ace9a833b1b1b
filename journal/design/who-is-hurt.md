# Counting what each client gets

**The problem.** With ports capped at 100 MiB/s, one greedy reader made 471 of 478 frames late. `status` said "No verdict stands",
and no listing or metric named the reader or its victim. Gateways counted requests only for the whole process. Ten idle attaches counted as no client.

The bounds: under 1% of a request, no allocation or shared lock on its path, little in the reports, and nothing on an idle node's 64 KiB/s.

## On a request's path

Each connection has a meter of atomic counters. It *replaces* the process's three shared counters, which are now sums made off the path.
Three runs each, on a busy Xeon:

| counting one request, ns | one core | eight cores, for each request of any |
|---|---|---|
| Before: shared counters, 9 buckets by binary search | 33–37 | 82–88 |
| Now: its own connection's, 62 buckets by a table | 34 | 4.6–4.8 |

So the path costs no more, and no longer moves cache lines between cores. The buckets are ten to a decade, and include the old histogram's bounds, so that metric is unchanged.
A sketch library was not tried: ours locks, takes a logarithm and may allocate.

## Once a second

A table empties the meters into a row for each client and volume. With 9,000 busy clients on one gateway:

| histograms as | a sample | allocations |
|---|---|---|
| Maps, since most buckets are empty | 83–102 ms | 142,000 |
| Arrays | 37–39 ms | under 1,000 |

The maps were a wrong guess. A client now costs 4 µs a second. At 100 requests a second that is 40 ns each, or 0.2% of the 18 µs that a gateway spends on a small read.

## To the managers

| option | cost at 9,000 clients | |
|---|---|---|
| Rows in the reports | 457 KB a second to each manager, always | Not built. |
| Rows on demand | 457 KB for each `top` | Chosen. |
| Sums in the reports | 55–59 bytes for each busy gateway, and none for an idle one | Chosen, for `status` and the charts. |

Every manager gets the reports and keeps its own ten minutes of chart, so nothing is copied and a change of leader leaves no gap.
It reads them without advancing the matrix. The first version did advance it, which would have given a follower's links a history of flapping, sampled once a second, for its first verdicts as leader.

Metrics that name clients come from the gateways, five for each of three measures. From the leader they would be fewer, but each scrape would ask every gateway, and they would vanish just when there is no leader.

## What counts as hurt

- **A request that never ends is in no histogram.** So a sample also notes each connection that had requests at the last sample too, and no answer since. That is good to a second. One stuck request among others that flow shows only when it ends.
- **Late is not slowed.** Among 9,000 clients, some request takes 100 ms in most seconds. A client is *slowed* after a wait of 1 s, or of 100 ms in three seconds running.
- **A bulk copy makes itself late.** The time of a second's requests is its mean queue depth. From 16 on, only a wait of 1 s counts.
- **A refusal is no fault.** Denied access and a displaced writer show in `top`, but not in the headline. Requests that fail because their client has left count as no error at all.
- **Some waits come before the clock starts, or after it stops:** for the connection's memory, for a payload, or for TCP to send again. `top` reads how long the present one has lasted from stamps that eviction already kept. It is a glimpse, so a short wait between two looks is missed.

These thresholds are reasoned, and not fitted to any archive's traffic. A real flood [added two rules](the-page.md#what-staged-faults-showed).

## At full size

`go test ./internal/testbed/sim/operators -run AtScale -v -gateways 120` runs 400 servers, 120 gateways and 9,000 NBD clients in virtual time, in 90 s and 3 GB.
No server or gateway sent over 61.0 KiB/s with no client, or 61.1 with all of them idle. `top` had all 9,000 rows, and a lost rack's 40 decisions were one incident.
That has one volume of 200 units, so it says nothing of the passes over 100,000 units, which have not been timed.

On real processes, on two cores that other work shared, 2,000 clients passed `bench fleet` before and after this change. With 9,000, every run failed: the new build three times while connecting; the old one, and the new with its sampling and incidents taken out, twice each while still creating volumes.
That remains to be compared on a quiet machine, as does the whole cost of a request.

## Limits

An attach measures its own clients, across gateways, and tells one gateway each second. At first that was its current one, and in a lab's outage one attach that tried three
in turn was "3 clients". Now a gateway must be current for 2 s first. Its rates can be a third off when two of its reports, or none, fall in one sample.
While it reaches no gateway it is missing from `top`, and its errors come afterwards. It does not tell of waits on its local socket.
