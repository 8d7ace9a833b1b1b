# Requests that waited for a limit kept the gateway's memory

Two independent testers (models) found it, with no fault. Sixteen limited connections with requests of 32 MiB made a client with no limit wait over a minute for 8 MiB. With 280 readers of 4 MiB, another volume's 4 KiB got no answer.

## Cause

The front end charged a request, and the gateway then held it for its limit. So limited requests filled all three pools, and everybody else queued behind them at the limit's pace.

## Fix

A request that is to wait for a limit gets memory only from the shared pool, which nobody needs, and only while half of that stays free.
If there is none, it takes its place in the limit's line with no memory, by a `frontend.Permit`. Once that is granted it is charged like any other request, and waits no more.

| option | why not |
| --- | --- |
| Always wait before the charge | Argued only. An NBD connection reads nothing meanwhile, so its flushes and its goodbye would wait too. |
| A pool of their own, with a queue | Argued only. One client at 64 KiB/s would set the pace of every other limited client. |

A permit brings a danger of its own. A killed writer's close is behind its unread data, so the gateway finds out only after the write's turn. So a turn is only reserved until the request is submitted, and is given back if it never is.

## Tests

`TestALimitOnOneClientHoldsUpNoOther` and `TestLimitedWritesHoldUpNoOtherClient` waited 3 minutes and 103 minutes of virtual time without the fix.
`TestALimitHoldsWithNoMemoryToWaitIn` and `TestALimitChargesForNoWriteThatWasCutShort` cover the permits.

## Cost

The look-up of a volume's limits has moved from the gateway to the front end, so each request still makes one. Limited clients share 128 MiB to wait in. Beyond that an NBD connection is read only at its limit's pace.
