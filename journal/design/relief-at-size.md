# Relief at size

## The problem

A tester (a model) paused a server, wrote 4 KiB at random to 1,000 of its units, killed their primary, and resumed it. The log had 430 MiB. After 106 s hardly a unit served, and the deputy had read over 200 GiB.
Another run filled a deputy with logs that had all ended, beside 2 MiB that anybody needed.

## Reading

A page read the whole span between its first and last entry in each file. It now reads each run of adjacent entries by itself, so the deputy reads each byte once.
Files of their own for each unit would make those reads sequential, but would cost a sync for each unit where one now serves all.
The entries are in the page cache, since the deputy wrote them, or read them as it started. A log that has left the cache of a hard disk would be slow, and was not measured.

## Asking

Every unit asked at once, and gave up after 5 s, queueing included. Once a round took longer than that, every answer was late for good.
Sixteen calls now go to a deputy at a time, those of units with waiting clients first. The time-out then ran only while the deputy answered nothing, and has since [gone](../bugs/copies/a-page-outlasts-its-wait.md).
A line also stops while 16 MiB of its pages wait for the asker's disk, or a fast port would put the whole log into memory.

## Freeing space

| option | outcome |
| --- | --- |
| Files of their own for each absent server | Not built. One unit that does not rejoin still keeps them all, and closed logs make that common. |
| Punch holes over dead entries | Not built. Entries are not aligned, and the last release stops reading at a hole. |
| Copy live entries to the newest file | Not built. A log's entries would be out of order, which the last release takes for a gap. |
| Rewrite a file without its dead entries, under the same name | **Taken.** Order and format stay, and a crash leaves one of two equivalent files. |

A file is packed once at most half of it is live, a second after that happens, or at once if space is short. So the files take at most twice what is live, and packing copies no more than it frees.

## A disk that takes no write

A deputy records that it gives a relief. Without that record its next process would tell the primary that there was none, and after a gap in the managers' log the primary would go on with old data.
On a full disk the record now takes from the store's reserve. On a read-only disk no record is possible, and no other place will do: the dropped copy is the one that may be away, and the managers are those that may forget.
Never believing a restarted deputy would close it, but then every power cut with one copy away would need an operator. So a read-only deputy gives all of its log, and the relief waits for `node disk-lost` of the primary.
Before, it could not even open its files.

## Units that get no deputy

The leader gives a deputy 80 ms to answer, and a unit that misses that has none for the whole absence. Naming one later would not help a unit that has written alone: the dropped copy could never use the log, which would only pass for a second disk.
So the request waits instead. If no client waits for a unit, the leader leaves its claim out, and it asks again, for up to two minutes of an absence. A unit that a client waits for still goes on alone.

## Measured

Each lab had all its nodes on four cores of an AMD EPYC, on a machine whose load was 200 to 400, with under 1% stolen. So these are single runs, and pessimistic.

| run | before | after |
| --- | --- | --- |
| 1,000 units, a log of 430 MiB | not served after 106 s, 200 GiB read | 6 and 8 s, 0.4 GiB read |
| The same behind a port of 25 MiB/s, 300 MiB | not served | 13 s twice |
| 10,000 units of 30,000, a log of 1 GiB, with a read waiting on every unit | not run | 38, 42 and 58 s, and 35 s once the machine was quiet; 1.0 GiB read |
| The deputy's part of that alone (`BenchmarkGivingAFullLog`) | not run | 4.3 s, each byte read once |

At first every page went to the back of the line, and after 17 s only 68 of the 10,000 units served. Units that have begun now go first, and 1,500 served by then in the slowest run.
Idle units may have only 6 of the 16 calls. With all 16, an awaited unit took over 6 s behind a narrow port in 2 schedules of 100.

**The aim of 30 s for 10,000 units was missed in that lab.** Each server got about one core. In 15 s of profile the deputy spent 2 s on pages, and 7 s on reports about its own 20,000 units.
The returning server spent 2.5 s applying pages, and 5.5 s on ticks, hints and reports. A call waits its turn behind those, so sixteen at a time carried only 60 to 400 pages a second.
We guessed that a window which widens while the link has no queue was the next thing to try.

## The second look

A tester (a model) then saw a relief of 8,313 nearly empty units take 3.6 minutes, among 399,024 units on four cores. We profiled two labs, and logged each second's calls, their round trips and the pages' waits for the disk.

- **The full log** has 10,000 units of 30,000, 1 GiB of random writes of 4 KiB, a read waiting on every unit, and nine nodes on four cores.
- **The fleet** has 8,100 units of 390,000, 100 MiB of log, reads waiting on 130 units, and eighteen nodes on five cores.

The guess about the window was wrong. Pages waited 1 to 2 s for the store, even on tmpfs, and its committer ran for only 1 s in 15. It was waiting for locks and processors that other work had.
That work grew with the square of the units, since each waiting unit was visited again and again for as long as the others took:

| work | CPU in 15 s | change | test |
| --- | --- | --- | --- |
| Hints stepped every waiting unit, ten times a second | 5.4 s | A hint only notes the time for a copy that waits for its page. Three searches of lists within loops became look-ups. | `TestACopyThatWaitsForItsPageDoesNoWork` |
| Every such unit got fifty ticks a second | 4.2 s | It asks for none, since the page brings a step. | The same |
| Reports visited 10,000 or 20,000 units, five times a second | 2.5 s, and 3.9 s on the deputy | Reports take a sixteenth of the time, but one is made every second. | `TestCostlyReportsAreMadeOnlyAsOftenAsTheyMust` |
| Seventy entries a second each had the gateway look at every waiting read, and send a new hint | 4.9 s | A relief's request gathers for 0.1 ms for each copy in line, and at most 100 ms. | `TestManyReliefsShareEntries`: 72 entries for 500 units, against 314 |
| The deputy opened a file for each entry | 1.6 s, and a lost processor each time | Readers share open files for a second. | `TestPagesShareTheFilesThatTheyOpenForAShortTime` |

Two more changes are about waiting. The calls that shut a primary out have a line of their own, since they are half of all calls and bring no data.
And pages that no client waits for stop at 8 MiB before the disk, for all deputies together, so that an awaited page has little ahead of it.

The fleet showed another cause: [the store's writes each lost their processor](../bugs/store/a-busy-server-took-its-disk-for-hung.md).

These are single runs on an AMD EPYC whose other cores and disk were busy, with 0.1 to 0.7% stolen. Each row has the changes above it. The deputy read each byte once in all of them.

| change | the full log: last read | the fleet: last awaited read, last unit |
| --- | --- | --- |
| None | 57 s | 21 s and 30 s; about 30 s and over 50 s |
| Hints, ticks and reports | 33 s | 13 s and 25 s |
| Shared files | 29 s | not run |
| Gathered requests, and the line for shutting out | 26 s | 22 s and 30 s, with waits of 13 s for the store |
| The store keeps its processor, and the shared bound on pages | 30 s, with other work on its cores and a load of 480 | 20 s and over 50 s, with a load of 400 |

`BenchmarkReliefOfTenThousandUnits` plays the full log. With reads waiting on 100 units, before the last fix to the store, those were served in 2.7 s and all units in 22 s.
The returning store now bounds that lab: each of its 260,000 writes is a first one, and takes an allocation and a write.

**The fleet still misses the aim, and its awaited reads can get `EIO` at 15 s.** Its nodes get a third of a core each. The store no longer stalls there, but most requests to the leader now end at their time-out of 500 ms.
In 30 s the leader spent 9 s planning, most of it in passes over the 60,000 units that had a stale copy, and it takes no request meanwhile. Those passes [no longer hold it up](the-leaders-shadow.md).

Costs: while a thousand copies are in line, an awaited unit takes up to 100 ms longer. A server with 20,000 units in trouble may report a new fault of its links up to a second later.
