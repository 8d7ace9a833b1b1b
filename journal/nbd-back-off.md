# TCP's back-off holds up a plain NBD client

Still open. On 583 machines, clients waited up to 93 s and 8 connections hung. An independent tester (a model) got the same picture with 10 to 12% loss between
clients and a gateway, whose TCP waited 7 to 21 s to send a reply again. That this caused the fleet's hangs is likely, but one machine cannot prove it.

## Cause

Each loss of a retransmission doubles the wait for the next, up to 120 s. Links cap that at a second with `TCP_RTO_MAX_MS`. NBD sockets do not.

## The fix that failed

Setting the same option beside `TCP_USER_TIMEOUT` looked safe, since that option overrides the count of retransmissions. It is not.
A client that is short of memory drops what it was sent, and closes its window. In that state Linux ends the connection after a silence of twice the longest back-off,
and a longer `TCP_USER_TIMEOUT` does not help. We made that state on loopback, and dropped the client's packets for 5 s, once each way.
With the cap the client was reset, and without it the read was served. The kernel's client cannot reconnect, so that is worse than a wait.

A larger cap only moves the line. Lifting the cap when the window closes would race with the kernel's 2 s, and was not built.

## Tests

`TestALostReplyIsSentAgainEverySecond` shows the back-off, and is expected to fail. `TestAClientThatTookBackItsWindowOutlastsACut` keeps that experiment, as a check on any later fix.
