# NBD back-pressure: two pools, and eviction only under need

**Problem.** A 28-byte read request can ask for 32 MiB, and a client that never
reads its replies keeps that memory for ever. A gateway has about 75 clients.
With only a per-connection limit of 64 MiB they could hold 4.7 GiB.

**Options.**

| option | result |
| --- | --- |
| One first-come pool for the server | Tried, by letting any request draw on either pool. 75 stuck clients asking for 1 MiB each delayed a healthy client by 10 s, and eviction is all that kept it that short. |
| Let a connection take a share of what is free | Rejected on paper. Stuck clients give nothing back, so free memory falls geometrically: with a share of 1/16, 75 of them leave 8 MiB of 1 GiB. |
| A fixed allowance for each connection | Rejected on paper. It must fit a 4 MiB video read, and 9,000 of those are no bound. |
| Split large reads and stream them | Not built. A simple reply cannot report an error once its header is out. |
| **A reserve for each connection's first 4 MiB, and a shared pool for the rest** | The same 75 stuck clients, asking for 1, 4 or 32 MiB, delay requests of up to 4 MiB by 0 s. Total: 1 GiB. |

The times are virtual, from `memory_test.go`.

Two cases still queue: a request above 4 MiB while the shared pool is hoarded, and
any request once both pools are. Then the server hangs up on clients that have
taken 5 s over one MiB, and the waiting request is served after those 5 s. If
stuck clients are queued ahead of it too, it waits 5 s for each poolful of them.
A stuck client that harms nobody is left alone: it may be a paused virtual
machine, and an unmodified NBD client does not reconnect.

**Two things that the budget would not have seen.**

- A 4 KiB reply may be a slice of a much larger buffer, and would pin all of it.
  So replies of up to 16 KiB are copied when the request finishes. That also
  puts many replies in one TLS record.
- A read buffer big enough for 32 writes a system call is 128 KiB, or 1.1 GiB
  for 9,000 idle clients. The reader borrows it inside the poller's callback and
  returns it on `EAGAIN`. An idle connection measures 10 KB, its client's socket
  included (`BenchmarkIdleConnection`).

Bounded memory is not bounded time: see [overload](waiting-is-not-failing.md).

**Cost.** `BenchmarkLoopback`, client and server together, on a busy 32-core
machine: 3.8 µs of CPU for a 4 KiB read at depth 32, 37 µs at depth 1, no
allocations. The gap is wake-ups and system calls. Writing the reply from the
finishing goroutine would save a hand-off at depth 1; it was not tried, because
that goroutine serves many clients and may hold its own locks.

**Found by reading the specification.** A write-zeroes with `NO_HOLE` must leave
the range allocated, which the backend's zeroing does not. The server turns it
into ordinary writes of 1 MiB, and refuses it if `FAST_ZERO` is also set.

**Back-pressure can make a late write.** Found by reasoning, not by a failure. A
reader that waits for room does not see its client hang up. The client can connect
again, count as the same writer, and write a block; the old connection's unread
write to it would then be submitted on top. So after any wait the server asks the
kernel whether the socket was reset, and drops the rest if so. This narrows the
gap and does not close it: if the reset is itself still on its way, nothing tells
a dead connection from a live one of a multi-conn client.

## A volume with no route

Nine connections with 64 MiB of reads waiting for a dead volume filled the shared pool. Their clients had not stopped, so nobody was evicted,
and 8 MiB reads of a healthy volume waited 13 s.

| option | result |
| --- | --- |
| A quota for each volume | Rejected on paper. A dead pair of servers has units of many volumes. |
| Stop charging for requests that have waited long | Rejected on paper. Writes do hold their memory, and reads all claim theirs at the moment of the heal, so the bound would be gone. |
| Fail the oldest early | It breaks the deadline's promise. |
| **Keep half of the shared pool for one request of each connection that holds nothing** | Chosen. It needs no timer and no knowledge of routes. 300 waiting connections with reads of 1 MiB delay a read of 32 MiB by 0 s. |

The price is depth: four connections, not eight, can have a full 64 MiB in flight. Eight waiting connections that themselves ask for 32 MiB at a time can
still hold up other requests of over 4 MiB.

## The limits

A block status counts as 64 KiB. Half of a gateway's 1 GiB is reserved for each connection's first 4 MiB.

Clients that stop reading their replies, or stop in the middle of a write, keep their share. Fewer than 128 of them cannot
hold up another client's requests of up to 4 MiB. While any client waits for memory, the server hangs up on those that
have taken 5 s to move 1 MiB, and logs their addresses.
