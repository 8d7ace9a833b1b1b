# Reads of a client that had gone held a gateway's memory for an hour

Found by an independent tester (a model), by trying the new export `VOLUME/TAG/wait`.

A job read a volume whose servers were down, gave up, and tried again. The reads of each closed connection stayed until their deadline, which for that export is an hour.
After thirty tries a healthy volume at that gateway was no longer served. 54d7575 keeps such reads too, but only for 15 s.

A connection that ends without a goodbye now gives up its reads, as it already did its writes. The test is `TestTheReadsOfAClientThatHasGoneAreGivenUp`.
The cost is one walk of the gateway's open pieces when a connection ends with a read open.
