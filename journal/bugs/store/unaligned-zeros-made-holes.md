# Unaligned `NO_HOLE` made holes

Two independent testers (models) zeroed ranges with `NO_HOLE` at offset 512, and found holes. Room that a client had reserved could later give `ENOSPC`.

A primary merges an unaligned write with the rest of its blocks. If they came out all zeros it made holes of them, up to a whole chunk. That was meant for the edge of a trim, which must need no room,
but it could not tell that from a write. A plain unaligned write of zeros made holes too.

The gateway now marks a trim's edges, and only those may leave a hole. The test is `TestOnlyATrimMakesHolesOfPartsOfBlocks`. The cost is one byte in each request between nodes.
