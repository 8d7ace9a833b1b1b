# A restore revived drains and removed nodes

Independent testers (models) saw the backup's drains and removed gateways return. A server with a former gateway's name stopped the restore for good, and a removed server
that still ran became a member again.

## Cause

Catalogs listed only servers' names, and the restore asked about a removal only for servers that it had not heard.

## Fix

Catalogs list every node, and whether it drains. A removed server's inventory is ignored, and its disk left as it is. Approvals of racks end. No server hears of maintenance or
paused moves, so those stay as in the backup, and the restore says so.

## Test

`TestARestoreRevivesNoDrainAndNoRemovedGateway`, `TestARestoreTakesBackNoRemovedServerThatStillRuns`.

## Cost

A longer catalog, saved also when a gateway comes or goes.
