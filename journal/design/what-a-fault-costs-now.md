# What a fault costs now, and why the rest is missed

This follows [where a pause's time goes](where-a-pauses-time-goes.md). Its figures are of 6b4f7ba3's code, with a trace of each step added.

## Measured

`bench cuts --size 48MiB --labs 4 --iops 3000` ran on an AMD EPYC with 32 cores, in a tmpfs, three times. Each lab had eight cores, six servers and three gateways. Under 0.1% of the time was stolen.
The load was not derived from a measured peak, and the labs had twice the cores of the earlier page's, so the two tables do not compare. No write went to one disk.
The cells are the longest stall of a trial in ms, as the median and the worst. dae66154 took turns with this build in the first three rows.

| fault | trials | now | dae66154 | target |
| --- | --- | --- | --- | --- |
| A server paused | 12 | 31, 38 | 31, 45 | 35, 50 |
| A server isolated | 12 | 31, 38 | 34, 53 | |
| A server killed | 12 | 31, 42 | 32, 68 | |
| A rack of two paused | 6 | 42, 49 | | 45, 70 |
| Five seconds of hiccups | 6 | 50, 95 | | |
| A server lost among hiccups | 6 | **80, 141** | | 42, 80 |
| A hung disk | 6 | 59, 72 | | 60, 100 |
| A port of 4, 10 or 25 MiB/s | 6 | 51, **102** | | 60, 100 |
| `attach`'s gateway and a server paused | 6 | 35, 43 | | 100, 200 |

These ran beside other labs, at 2,000 requests a second on six cores, with 1 to 3% of the time stolen:

| three copies | trials | until the heal | after it, at worst | target |
| --- | --- | --- | --- | --- |
| A server paused | 6 | **38, 52** | 37 | 35, 50 |
| Two servers lost | 6 | **63, 125** | 324 | 60, 100 |

`attach`'s narrow gateway was not timed again. An isolated server's stall had risen to a median of 56, for [a cause in the kernel](../bugs/links/a-table-of-descriptors-grew.md).

## A pause's timeline

These are the medians of three earlier runs on the same kind of machine, in ms from the pause. [The floors](where-a-pauses-time-goes.md#the-timeline) are as before.

| step | now | floor |
| --- | --- | --- |
| A gateway doubts the server | 7 to 8 | 4 |
| A partner has missed a ping, and asks | 12 to 13 | 8.2 |
| The leader's race has ended | 15 to 16 | 9.7 |
| The first drop has committed | 17 | 10.3 |
| The first deputy's log is open | 20 to 22 | 10.8 |
| The slowest request is answered | 32 to 34 | 23 |

So a pause is within one and a half times its floor. Of the 17 ms until the drop, 12 go in noticing.

## The misses

- **A server lost among hiccups.** Each run's worst trial had its stall 0.5 to 1.7 s after the loss, and not at it. Two more processes stood still during each of those: they woke 73 and 137 ms into the stall of 141, 36 and 72 into one of 84, and 48 and 80 into one of 78.
  Their first drops had committed after 24 to 32 ms. With one server away, a unit has one copy and a deputy. A deputy that hiccups is waited for, since a second one's log would lack what the first has, and the only copy cannot be relieved by a server that is lost. So a hiccup of up to 70 ms is then felt whole. The trace did not record which of the two had paused.
- **A narrow port.** The fault's start is not the cause. The stalls of 102 and 100 ms came 0.5 and 4.7 s later. In the second, no quick drop was asked for, and one entry committed 43 ms into it. That fits the narrow copy's being counted again, but the trace does not prove it.
  A failed test of the ports, which we had blamed, refused one request in the first and none in the second.
- **A hung disk** only just meets its target. The first request came after 43 to 54 ms, and the drop 2 to 4 ms later. Nearly all is the wait until a race is lost.
- **Saturated cores.** At 4,000 requests a second on four cores, a pause took 95 to 426 ms. Of 1,631 requests for a change, the test of the ports stopped 602, since busy cores pass for narrow ports. Of the leader's 657 races, 510 were lost. So a quick drop mostly gives way to the probers there, as it is meant to.
- **A rack isolated after a hiccup,** with 24 servers on four cores, takes 554 to 802 ms against a limit of 270. Those cores were saturated when it was [last traced](where-a-pauses-time-goes.md#what-stands-in-the-way).
- **Three copies stay hidden.** A lost rack of a fleet was not timed again, and two lost servers miss their target.
- **A killed server on separate machines** took 76 to 104 ms, against ca46262b's 54 to 71. A timeline of five kills on 27 machines, with round trips of 2.6 ms, was the same until the entry. A deputy then costs two round trips and two syncs in series, 17 to 30 ms there: one to open its log, and one for the write. That is the price of a second disk.
  Sending the tail with the opening would save about 8 ms there, and was not built.

## Tried

| idea | result |
| --- | --- |
| Back off a refused quick drop by twice the time that it took | The rack after a hiccup took 430 to 655 ms in six runs, against 554 to 802. The ranges overlap, and both are far from the limit. It is 45f599c8, and reverted. |
| Drop a copy though both links have lately had a queue | The rule never applied in twelve saturated pauses, so it costs them nothing. Without it, and with the backing off, they took 111 to 472 ms. |
| Blame the patience with a mute kernel for an isolated server's stall | Wrong. Its first drop commits after 16 or 17 ms, as a paused server's does. |
