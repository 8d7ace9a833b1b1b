# A full connection held up the detour that would have emptied it

An independent tester (a model) found it on real processes. Two servers reached each other only through a gateway, whose clients then wrote 384 MiB at once.
Most writes got `EIO` or no answer, although the route worked.

## Cause

A server stops reading a connection whose calls tie up too much memory. The frames that the gateway carried for it came on that same connection,
so the secondary's acknowledgements waited behind the writes that waited for them.

## Fix

A reader that has been stopped for 20 ms says so, and dials a connection of its own. That one brings it no calls, so nothing stops its reader.
The other node carries frames on it until 10 s after the last such notice, and answers probes on it too (`link/held.go`).

`TestAFullConnectionDoesNotHoldUpTheDetourThatItWaitsFor` had no call answered without the fix. With it the tester's script served every write, the slowest in 4.3 s on a busy machine.

## Cost

One more kind of frame. A server that holds a gateway back keeps one more connection to it. A detour over a connection that becomes held is opened anew.
The cure needs the server to be able to dial the gateway, which the deployment guide requires. Speed was not measured.

## What we did not do, and what failed

- Always carrying on the receiver's own connection would prefer one that is in TCP's back-off after a cut to a new one that works. Credit for calls would need
  a window of over 1 MiB on every connection. We tried neither.
- We first counted a neighbour's overdue echoes for all its connections together. A new connection then inherited the count of one that was cut,
  and the slowest call in `TestCallsFirstArriveInOrderThroughChangingRoutes` went from about 190 ms to over 325.
