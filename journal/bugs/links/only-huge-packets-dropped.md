# Requests hung where only huge packets were dropped

**Found by** two independent testers (models), on real processes.

## How it showed

Links dropped packets of over 20,000 bytes, as broken offload does. With one chain of sound links among 12 nodes, no gateway finished 24 requests of 64 KiB in 60 s.
With one such switch, clients behind it got neither an answer nor an error.

## Cause

Searches pad their probes to 9 KiB. So every bad path echoed, won, and stalled at the first large request.

## Fix

Both testers suggested larger probes. But a node's budget pays for two of 64 KiB a second, and each that is lost blocks a connection. So we made the packets fit the probes.

When two connections to a node, one after the other, end with more than a probe's worth undelivered, the next ones write 8 KiB at a time with `MSG_EOR`, which keeps TCP from joining the pieces (`link/small_packets.go`).
Each end decides for its own direction. The bad links then carry the requests themselves.

The chain's first 24 requests now end after 12 s at most, and behind the switch every gateway serves. Both scripts passed 2 runs of 2, the first of each before the change to handshakes below.

**Test.** `TestCallsCrossALinkThatDropsOnlyHugePackets` filters real sockets. It has no relay, and takes 18 s.

## Cost, and what remains

A system call for each 8 KiB on such a link, for two minutes; a link that flaps can earn that too. Not timed. After those minutes the link stalls again before the limit returns.
The first large requests can still reach their deadline. Only Linux nodes do this, and only between themselves.

## What failed

- The first version left handshakes out. It passed both scripts, but not the test: a link in trouble pads its handshakes to 64 KiB, so none ended.
- Under random loss we expect more packets to mean more losses. So a link whose small packets are often lost gives the limit up for 20 s. We did not measure it without that rule.
