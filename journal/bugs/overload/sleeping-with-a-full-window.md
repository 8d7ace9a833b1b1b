# A client that slept with replies unread was dropped

An independent tester (a model) stopped a client's reading with 4 MiB of replies due, and then took its network away, as a suspend does. The gateway dropped it after 18 minutes, where the manual promises 7 days.

## Cause

Bytes that do not fit the peer's window make Linux send window probes, in place of keepalives. It gives up after `tcp_retries2` unanswered ones, whatever `TCP_USER_TIMEOUT` says.

## Fix

The sender gives a socket only what the client's window has room for, less a margin for TLS. So there are never window probes, and keepalives go on. It asks the kernel again only when it has used up the room that it last saw.
A socket has no event for a window that opens, so a sender without room polls, at first every 20 µs and at last every 50 ms. After 0.25 s it has a keepalive sent each second, in case the window's update is lost.

The first version trickled for ever: Linux rounds its window up to the grain of its scale, so a client that had stopped reading always offered more. Holding one grain back did not help, since the rest was rounded up again. Room of one grain or less is now used only after 5 s.

Capping the probes' interval with `TCP_RTO_MAX_MS` was suggested for [a dead owner with a full window](dead-owner-with-a-full-window.md). It was not tried: the same number of probes would then be spent in seconds.

## Test

`TestAClientThatSleepsWithRepliesUnreadIsKeptAndIsSilent` checks that nothing waits for the window. It does not wait for TCP to give up, which needs a namespace of its own or 18 minutes.

## Cost

Three system calls for each window's worth of replies. In two runs each of `BenchmarkLoopback` on a busy machine, with that first version, reads of 1 MiB went at 1,533 and 1,607 MB/s before, and 1,645 and 1,852 after; small reads varied more between runs than between builds.
It was not measured on a real network, where a window that is refilled by polling could limit a fast stream.
