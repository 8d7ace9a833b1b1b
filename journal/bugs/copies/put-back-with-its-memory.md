# A server that was put back with its memory served old data

**Found by** a developer (a model), by reading, and shown on the replica's core. It was not tried with a real snapshot.

**How it showed.** Both copies, as they had been before a write, answered a read with the older data, though the request carried the receipt for that write.

**Cause.** Such a process never starts again, so it stays trusted. A trusted primary ignored the receipts of its own term.

**Fix.** It weighs one that is above its head, which it cannot have given, and stops as an old disk does.

**Test.** `replica` `TestCopiesThatArePutBackWithTheirMemoryAreStoppedByAReceipt`.

**Cost.** One comparison for each request. Not measured.

**What remains.** A gateway that has no such receipt gets old data, and its writes can carry the head past the receipt. `TestCopiesThatArePutBackWithTheirMemoryServeNoOldData` was then expected to fail. A later fix made it pass.
Those servers and that gateway are then exactly as they were before the write, so nothing that they hold can show it. Every request would have to ask a node that was not put back.
A receipt of a later term is not weighed either, since a deposed primary sees those too.

**Later.** [Signed counts](../../design/signed-counts.md) stop such a process as soon as it meets any peer that remembers it.
