# A given-up write undid an acknowledged one, past eight siblings on attach's port

**Found by** an independent tester (a model), on real processes. It came with the counting of siblings on `attach`'s port, and no release had it.

**How it showed.** At level 6, a client of a shared volume had nine idle connections with one tag, and opened a tenth. A forwarder held the tenth's write. The client gave that up, and wrote the block on the ninth. The held write then landed on top.

**Cause.** The log lists at most eight siblings. A gateway took a full list for doubt, but `attach` asked those eight and was content.

**Fix.** The writer itself takes a full list for doubt, whoever does the asking. The connection is hung up on.

**Test.** `TestAFirstWriteDoesNotTrustAFullListOfSiblings` fails without the fix.

**Cost.** Such a client must reconnect once, as it must at a gateway.
