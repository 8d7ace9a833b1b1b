# A revoked or removed server passed its health check

An independent tester (a model) revoked one server and removed another. Both answered `/healthz` with 200 for the 30 s that it watched.

## Cause

The check looked only at the disk, and at what the log had told the server. Neither of the two is told any more.

## Fix

It also fails once no manager has taken a report for five of their intervals, if a manager has refused its watch or all its direct links are cut.
The first shows a removal. The second shows a revocation, which is never announced to its holder: every node just hangs up.
A server that has lost only the managers still serves, and passes.

## Test

`TestARemovedServerFailsItsHealthCheck` and `TestARevokedServerFailsItsHealthCheckButOneWithoutManagersPasses`.

## Cost

A server that is wholly cut off fails the check too, and cannot say which of the two it is.

## What failed

The first try asked that its peers be silent by every route. But a peer counts as silent only while it has work, so the revoked server still passed.
The tester suggested retiring on a refusal. That is for good, and one manager of another cluster in its list would have stopped a sound server.
