# Sealing a detour

## The problem

A detour used to be a new TCP connection through a relay, with a TLS handshake to the relay and another through it. A wide cut at
80 servers and 24 gateways made about 10,000 handshakes, and those were most of its stall. [Detours](standing-links.md) now run over links
that already stand. But those links end at the relay, which would then see every call, and could make up calls in a gateway's name.
So a detour needs its own protection, at no cost in round trips.

## Options

| option | what it showed |
| --- | --- |
| Forward calls unsealed | Not built. Any server could forge a gateway. |
| TLS through the stream, every time | In the prototype, single cuts took 22 to 36 ms, but a storm took 403 ms against 46 to 157. It needs no new cipher code, and stays as the way for two processes that have never met. |
| A standby TLS session for each pair | Not built. It costs a handshake for each switch, which the row above prices. |
| Keys from TLS's exporter | Not built. They belong to one connection, and two nodes often have two, or dial at the same time. |
| **Keys from a secret that each handshake confirms** | Chosen. Each process sends its half inside TLS. The secret is the same whoever dialled, and however often. |

`transport/seal/doc.go` has the argument.

## What the prototype got wrong

- **Replay after a twin.** It remembered the highest stream number for each name. A second process of that name replaced the record, and when the first
  shook hands again the same secret came back with no mark. A relay could then have replayed a stream, and the answers would have reused
  nonces. Keeping a mark for every secret needs memory without bound. Making a new half at each change fails too: the dialling end has sent its
  half before it learns whom it has reached. So the acceptor draws a salt with each mark and sends it in its echo, which precedes every stream anyway.
  Forgetting the mark now forgets the keys.
- **Any node could end any stream,** by naming its ends and its number. A stream is now known by its whole path, and each node checks its neighbour.
- **The window was the sender's promise.** The receiver now checks it, and counts 4 KiB for each frame, because that is the smallest buffer:
  a window of one-byte frames would have held 8 GiB.
- **Carried frames went ahead of the relay's own calls,** and counted as that connection's load, which could stop its reader. They now have a queue of their
  own, and take turns by bytes with the relay's frames and with each other. A link may hold as much as the node's 128 MiB have left, so stuck links never take it all.
- **Old replies.** Turns dropped the calls that a kept connection delivered after a heal, but not its replies. If the caller had gone back to that connection by then,
  a late reply could overtake earlier ones. The acceptor now repeats each turn's number, and replies count only after that.
- **Carried bytes passed for a sign of life.** Under a one-way cut they keep arriving on a connection that is dead in the other direction. That was one of its
  unexplained failures to find a route.

Our own first version made each half for a name. Review found that whoever had held both ends' certificates for a moment could still open their
streams after both were revoked and renewed. A half is now made for one certificate.

## The cost of a byte

In the prototype each detoured byte was encrypted three times: for the stream, and for each of two links. A MiB cost 2.2 times what the old relay did, which only spliced.

We considered replacing TLS's records with our own, under exported keys. An earlier trial had measured 3 to 15% on reads and 20% on writes from that, all from
the four copies that `crypto/tls` makes. It would also have needed rekeying, and put every small frame under new code.

Instead a body over 16 KiB is sealed once, under a random key that travels inside the connection's cipher, and its segments go *between* two TLS records. All that
takes is to hand `crypto/tls` one record at a time. The same rule holds inside a stream, and a stream's large frames cross each link as they are. So a relay does no AES on video.

`BenchmarkRead`, in CPU µs a call for all ends together, on three cores of a busy machine. Old and new alternated three times. Compare only within a row.

| call | b0dc396 | new |
| --- | --- | --- |
| 1 MiB, direct | 1,216, 1,824, 1,495 | 1,328, 1,179, 1,359 |
| 1 MiB, detoured | 1,590, 1,261, 1,271 | 1,699, 1,231, 1,264 |
| 4 KiB at depth 32, direct | 7.0, 8.2, 6.0 | 6.6, 9.1, 5.8 |
| 4 KiB at depth 32, detoured | 10.1, 6.3, 6.4 | 10.0, 11.5, 11.6 |

A small detoured call costs up to 1.8 times what it did: it is sealed for the stream, and a short batch is encrypted again for each link.

The first version cost 1.2 to 1.6 times for a MiB, and 2.3 to 3.3 for 4 KiB. The profile showed copies and system calls, and we first meant to remove a copy. The cause was that a stream's reader
flushed after every frame, so batches fell apart and never formed again. It now takes all waiting frames as one read.

A key of its own costs a body about as much as it saves at 32 KiB, and at 12 KiB it lost a tenth. The limit lies between.

## What is left

A link whose reader waits for memory holds up the frames that it carries too. A search must then find another path, such as one through the target's buddies.
In the simulation that costs the detour's calls 11 to 14 ms, as a cut does. If there is no other path they wait as the relay's own calls do.
Flow control for calls would end that, but the caller would have to know what each call costs the server, so it was not built.
