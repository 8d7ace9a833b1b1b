# A client that sent over 64 MiB before it read waited for ever

Found by reading, as a cost of [an earlier fix](slow-readers-first-write.md).

## Cause

The guess was that it took a first write which needs a proof of life. A test showed that it took none. A finished write kept its charge until its reply was sent, and that was behind a read's data which the client had yet to take.

With a proof, the writes cannot finish either. The proof waits for the client to read, and the client to send.

## Fix

A finished write whose reply must wait gives its memory back at once. So such a client is served.

If a proof and the next request have both waited 15 s, and the client's window is closed, the gateway hangs up and logs why. None of the waiting writes was answered. To serve them would take unbounded memory, or a write without its proof.

## Tests

`TestFinishedWritesKeepNoMemoryWhileTheirRepliesAreUnread`, and `TestAClientThatCanNeitherProveNorSendIsHungUpOn` on real sockets. Both hang without the fix. So did both cases on real processes, where the first is now served and the second hung up on.
The second at first failed with the fix too: a window of the default size keeps a last grain, which gave a proof every 5 s.

## Cost

A write that finishes while replies are being sent takes one more lock. A guest that is paused for 15 s in just that state loses its connection.
