# Block status, one extent at a time

QEMU asks for one extent, over all the rest of the volume. The servers mapped up to 64 stored chunks of each unit for that, and the gateway threw away all but the first extent.
With 4,000 scattered blocks, `qemu-img map` took 14.6 s, and 0.3 s on qemu-nbd.

Telling the servers how many extents are wanted would still ask every unit of a stripe. Keeping the rest of the list would go stale.
NBD allows a shorter answer, so each connection now asks only about as far as its last 16 extents reached, and 16 times as far after finding just one.

The map now takes 1.2 s. As many questions about one block each take 1.0 s, so what is left is the round trip to the servers. These are single runs.
