# A limit charged for requests that were never served

Two independent testers (models) interrupted a copy from a limited volume. The volume was then idle, and its next 4 KiB waited 61 and 94 s.

## Cause

Each connection's next request booked its turn at once, and slept until then. Nothing gave the turn back.

## Fix

Each limit has one line. The request at its front waits until the bucket is paid up, and is charged as it leaves. One under several limits stays at the front of each until the last lets it go.

That showed a twin: changing a limit let every connection's next request through, unpaid. They now wait for the new limit.

## Tests

`TestALimitChargesForNoRequestThatWasGivenUp` waited 89 s without the fix. `TestAChangedLimitLetsNoQueueThrough` let 10 reads through, where 2 are allowed.

## Cost

A client with a limit of its own has one place in its volume's line, however many connections it has.
