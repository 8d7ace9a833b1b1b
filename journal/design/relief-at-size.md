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

**The aim of 30 s for 10,000 units is missed in that lab.** Each server got about one core. In 15 s of profile the deputy spent 2 s on pages, and 7 s on reports about its own 20,000 units.
The returning server spent 2.5 s applying pages, and 5.5 s on ticks, hints and reports. A call waits its turn behind those, so sixteen at a time carried only 60 to 400 pages a second.
A window that widens while the link has no queue is the next thing to try, and then reports that visit fewer units.
