# Deadlines allow for the longest queue

## The problem

Ports of 1 MiB/s still gave `EIO` with nothing broken: through `attach`, and across a narrow relay.
A request past its deadline failed at the first instant at which no guess excused it. Each guess asked whether *this* request was in a queue:
is the link to its server behind one, or is the gateway's own port full? But a gateway cannot see the queue at a relay or between two copies, and `attach` sees none beyond its gateway.

## The rule

**A node whose kernel times a round trip of 250 ms or more allows four such trips. Every pong passes on what is left of that. A request's deadline grows by the greatest allowance since it began.**

It is one number for each node (`link/allowance.go`), and nobody asks where the queue is.
