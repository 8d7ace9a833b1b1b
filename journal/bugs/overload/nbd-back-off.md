# TCP's back-off held up a plain NBD client

On 583 machines, clients waited up to 93 s and 8 connections hung. An independent tester (a model) got the same picture with 10 to 12% loss between
clients and a gateway, whose TCP waited 7 to 21 s to send a reply again. That this caused the fleet's hangs is likely, but one machine cannot prove it.

## Cause

Each loss of a retransmission doubles the wait for the next, up to 120 s. Links cap that at a second with `TCP_RTO_MAX_MS`. NBD sockets did not.

## The fix that failed

Setting the same option beside `TCP_USER_TIMEOUT` looked safe, since that option overrides the count of retransmissions. It is not.
A client that is short of memory drops what it was sent, and closes its window. In that state Linux ends the connection after a silence of twice the longest back-off,
and a longer `TCP_USER_TIMEOUT` does not help. We made that state on loopback, and dropped the client's packets for 5 s, once each way.
With the cap the client was reset, and without it the read was served. The kernel's client cannot reconnect, so that is worse than a wait.

A larger cap only moves the line.

## Linear time-outs do not help

`TCP_THIN_LINEAR_TIMEOUTS` drops nobody, and by Linux's source would pass the test below. But it applies only while under four packets are in flight.
We compared the options on plain loopback sockets, with 30 connections each for 60 s: up to 50 requests a second at depth 64, replies of three packets, and random loss both ways. This is one run of each.

| at the server's end | gaps over 3 s, and the longest, at 12% loss | at 20% |
| --- | --- | --- |
| Nothing | 5, 7.3 s | 33, 12.5 s |
| Linear time-outs | 3, 3.5 s | 38, 34.1 s |
| The cap | 0, 2.7 s | 27, 17.2 s |

So it was not adopted. Even the cap is no cure at the higher loss, presumably because the client's TCP backs off too, which no server can change.

## The fix

Four times a second, the gateway looks at each NBD socket. It sets the cap only while TCP is resending into an open window, and the client has been heard within a minute (`stream.KeepResending`).

## Tests

`TestALostReplyIsSentAgainEverySecond` showed the back-off on real sockets. `TestAClientThatTookBackItsWindowOutlastsACut` keeps the experiment that undid the first fix,
and a twin of it begins just after losses, with the cap set. We did not repeat the table's runs with this fix.

## Cost, and what remains

A timer and a system call, four times a second for each connection. Not timed. The client's own TCP still backs off.
The reset is still possible if four things meet: the cap is set, the client takes its window back, it then falls silent for 2 s, and the gateway is paused throughout.
