# Requests with no route hold up other volumes' large ones

Still open, and stated in [the limits](../docs/nbd.md#limits).

A request holds its memory while it waits for a route. Sixteen connections with one such read of 32 MiB each fill both pools that a request of over 4 MiB can use.
A read of 8 MiB from a healthy volume then waits for their deadline, 15 s. A read of 4 MiB does not wait. Clients that only stop reading are hung up on after 5 s, but these have done no wrong.

`TestRequestsWithNoRouteDoNotDelayAnotherVolume` shows it, and is expected to fail. No fix was tried.
