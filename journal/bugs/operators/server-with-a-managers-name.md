# A server with a manager's name took that manager out

An independent tester (a model) gave two servers their machines' names, which two managers had. There was no leader, even after those servers had stopped.

## Cause

A Join was compared only with servers and gateways, and its record replaced the manager's address at every node.

## Fix

Such a Join or inventory is refused. No node's record, nor its removal, touches a manager's address. A connection in a known name but another role is not taken for that
peer's.

## Test

`TestServersWithManagersNamesAreRefusedAndCostNoQuorum`. It fails without the refusal; the other two guards have no test of their own.

## Cost

None.
