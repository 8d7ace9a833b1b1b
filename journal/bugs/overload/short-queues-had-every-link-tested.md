# Short queues at one port had every link tested

**Found by** `TestPortsThatNarrowSuddenlyCauseNoDecisionAndLittleWaste`, which lets the servers be sent 200% of the bytes that a flood needs.
Its case of a narrow gateway had failed [once in 156 runs](doubts-fed-a-flood.md). Its case of narrow servers failed about once in 38 at dae66154, with up to 228%.

## Where the bytes go

We printed every frame, and summed those to servers by kind. The flood needs 48 MiB.

| MiB beyond that | narrow gateway, 12 schedules | narrow servers, 12 schedules |
| --- | --- | --- |
| Writes that the gateway sent again | 1.3 to 1.9 | 11 to 17 |
| The trials that convict the gateway | 12.5 to 12.7 | under 0.5 |
| Routine visits' pings | 11.0 to 11.8 | 0.7 to 1.0 |
| Searches' probes and echoes | under 1 | 3.7 to 4.9 |
| **Pings and pongs of 64 KiB** | **0 to 5.3** | under 0.4 |

Only the last row varies much for the gateway. Each of those runs had begun up to 16 searches for a sound path, which have every node test its links.

## Cause

A silence on a link with a queue counts as a fault, and six begin that search. It was [held back](needless-tests-beside-a-narrow-gateway.md) only for four round trips after one of 250 ms.
Once the windows had shortened the gateway's queue, its silences of 150 ms still counted, and nothing held the search back. Yet the direct link was sound by the search's own test.

## Fix

No such search begins while the direct link has a queue and is itself sound (`OnlyQueues`).

| narrow gateway | searches in a run | sent |
| --- | --- | --- |
| Before, 12 schedules | 0 to 16 | 172 to 186% |
| After, 24 schedules | 1 in all | 170 to 177% |

**Test.** In `TestBurstsAtANarrowPortHaveNoOtherLinksTested`, an idle link between two other nodes carried 1.4 MB without the fix, and 82 kB with it.

**Cost.** If a link with a queue turns lossy, the search waits until a pong has shown that, or the link counts as cut, and at most 10 s (from the code, not timed).

## Narrow servers

This case no longer failed before the fix: 90 schedules gave 135 to 155%, and 60 more passed. We did not look for the commit since dae66154 that ended its tail.

Its waste is not removed. A primary refuses a write once its secondary has been silent for 3 s, as it is behind the new queue. The gateway sends the data again
once [a read of one byte](narrow-server-ports-stay-full.md) is answered. Sending all of the flood twice would add 50 points.
A repeat with no data would save that, but needs a new request, since the primary may not have kept the write.

**A wrong guess.** We first blamed those repeats on receipts that the managers had refused. The trace had none.
