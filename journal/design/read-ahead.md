# Reading ahead

## The problem

Reads from disk pass the page cache by, so nothing reads ahead. A reader with one request in flight, such as a plain copy, waits for the disk and then for the network, in turn.

## Where

A gateway could hide the network too, but its copy would be outside the replica's ordering, and stale after another gateway's write.
In the store, the read that is finally asked for still waits for overlapping writes and for its confirmation.

A prototype believed a chunk while its version and place were unchanged. A repair changes neither, so now any op that is submitted on the chunk forgets it.

An HD player takes seconds over a MiB, and 9,000 of them would hold 9 GiB for nothing. So a stream is 8 chunks of a unit in a row, each within 100 ms,
and all streams share a sixteenth of the server's `memory`. On a volume of 12 stripes, that takes a reader of 120 MiB/s.

## What it gains alone

These are requests a second, as medians of 5 and 7 alternating runs of fio on four cores of a Xeon (Emerald Rapids).

| reads in order, from disk | for every stream | **only while the unit has no other read in the disk** |
| --- | --- | --- |
| 1 MiB at depth 1 | 549 to 673 | 446 to 523 |
| 256 KiB at depth 1 | 1,171 to 1,288 | 1,470 to 1,625 |
| 1 MiB at depth 8 | 1,745 to 1,656 | 1,445 to 1,472 |
| 256 KiB at depth 8 | 5,926 to 5,357 | 4,966 to 4,884 |

We had expected deep readers to gain from fewer, larger reads. They lost, and 256 KiB cost 11% more CPU, probably since four requests then wait for one whole chunk.
With the second rule, CPU for each request is level on every row: 1.00 to 1.05.

It was not timed on a striped volume, or on a disk that seeks. There a reader at depth 2 may gain too.
