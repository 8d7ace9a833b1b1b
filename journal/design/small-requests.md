# The path of a healthy small request

## The problem

A bare skeleton with the same messages, cipher, checksums and journals was 1.5 to 2 times as cheap as b302a5a5 for 4 KiB requests. It had no time-outs, fences, ordering or index, so that is a bound.
Another event loop, a newer Go, profile-guided builds and a larger heap each changed under 10%.

The profile has no hot spot. These are shares of CPU for deep reads from disk, on a Xeon (Emerald Rapids):

| | server | gateway |
| --- | --- | --- |
| System calls | 40% | 40% |
| `crypto/tls`, without the calls beneath it | 12% | 15% |
| of which AES-GCM | 5% | 8% |
| Allocating and collecting | 3% | 7% |

## Records of our own on direct links

TLS copies a record twice more than it must, uses the standard library's cipher, and keeps buffers for each connection. Detours already had records of their own.
So after the greetings a direct link now uses those, under keys exported from its handshake. They are sealed straight into the socket's buffer, and opened straight out of it.

| µs for a call and its reply, both ends on one processor, five runs | TLS | records |
| --- | --- | --- |
| 4 KiB at depth 1 | 20.3 (19.6–21.6) | 16.9 (15.7–17.2) |
| 4 KiB at depth 32 | 5.9 (5.6–6.4) | 3.6 (3.5–3.8) |
| 12 KiB at depth 32 | 15.1 (13.7–16.7) | 8.9 (7.9–9.0) |

We had meant to open a record in place. But the socket's buffer goes back to a pool whenever a large body has to be waited for, and the sender chooses how much of a record is unread by then.
It could so have had another connection's bytes parsed as its own. Opening into a second buffer is the same one pass.
