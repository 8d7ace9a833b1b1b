# Waiting for a limit was reported as harm

An independent tester (a model) had one client read 4 MiB at a time under a limit of 1 MiB/s. It was called slowed, and opened a harmful incident.

## Cause

The wait was left out of a request's time, but the request counted as unfinished. Two samples with no answer between them are a stall.

## Fix

Requests in a limit's line do not count as unfinished, and their connection is not said to be held up. `top` calls such a client "served".

## Tests

`TestWaitingForALimitIsNoHarm`, at a gateway and through `attach`. Both failed without the fix.

## Cost

None known. An `attach` of the last release still reports such waits.
