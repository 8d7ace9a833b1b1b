# A process that was put back used nonces again

**Found by** a developer (a model), by reading, when [signed counts](../../design/signed-counts.md#keys-and-nonces) were built.

**How it showed.** In a unit test, a connection and a copy of its memory each sealed a text. The two had one key stream, so whoever recorded both and knew one could read the other. With GCM, a repeated nonce also allows forgeries.

**Cause.** A record's nonce was its number, which goes back with the memory. A large body's key was drawn at random and mixed with the time, and both of those can go back too.

**Fix.** A record carries a nonce that is made from its number and its text (`seal/digest.go`), and its tag covers the number. A body's key depends on the body.
Two processes use the new records if both understand level 7, whatever the cluster's level. Bodies need nothing of the other end.

| option | what became of it |
| --- | --- |
| New keys after a jump of the clock | Not built. The clock need not jump. |
| A random nonce or key for each record | Not built. The generator is in the snapshot. |
| AES-GCM-SIV | Not built. The standard library lacks it, and it could not use the vector cipher. |
| **The text's GMAC, encrypted** | Chosen. It takes one more pass of the hash. The composition is this project's own, and no cryptographer has reviewed it. |

**Tests.** `TestAConnectionThatIsPutBackUsesNoKeyStreamTwice`, which also shows the fault at level 6, and `TestBodiesForWhichTheSameKeyIsDrawnShareNoKeyStream`. `TestALoadedClusterRollsFromTheLastRelease` has both kinds of record.

**Cost.** 12 bytes in each record, and a second hash of all that a process seals. [The figures](../../design/managers-as-witnesses.md#cost) are with those of the other fixes for snapshots.

**What remains.** Links to the last release, and TLS itself, whose nonces are fixed by RFC 8446: NBD with `tls`, the API and the page.

**A failed attempt at TLS.** A trial build allowed only TLS 1.2 with AES-CBC, whose records carry their own IVs, and `TestATLSConnectionThatIsPutBackUsesNoKeyStreamTwice` no longer showed the fault.
It was dropped: every connection would send its certificates in clear and use a mode with known padding attacks, to protect the few that are put back.

**Why TLS 1.3 has no fix.** A record's nonce is its number, mixed with a fixed value (RFC 8446, 5.3), and a key update derives the next key from the last alone (7.2). So the next record's key stream is fixed by what the snapshot holds, whatever the sender does.
The sender could only stay silent, and for that it must find the revert out after it has fixed each record's text, and before it sends.

| way to find out | why it fails |
| --- | --- |
| The clock, or the kernel's generator | Both can be in the snapshot. |
| The hypervisor's generation ID | Many have none, and a checkpointed process gets none. |
| The peer's TCP, which resets the connection | That answers the first segment, which is already on the wire. |
| A round trip before each record | NBD and HTTP give a server nothing to ask. A TLS message that asks is itself a record. |
| A round with another node before each record | It would be sound, but puts that node in the path of every reply, so a cut would stop clients that have a route. |

TLS 1.2 lets the sender choose each nonce, but sends both certificates in clear, and Go's library does not offer the choice. A client that needs this protection can use `attach`, whose links have it.
