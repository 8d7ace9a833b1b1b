# Clients that look alike

These bugs are open. In each, two histories put the same bytes on the same connections, and one of them must be served. Those with tests have them in the simulation's `unrecognised_test.go`, marked as expected to fail.

| the history that goes wrong | the one that looks the same | what avoids it |
| --- | --- | --- |
| On a shared volume a client gives up the first write of its later connection, and writes the block on its earlier one. The first write then arrives. | A migration's source writes, and then its target does. | One connection at a time, or `attach`'s socket. |
| A second guest with the owner's tag and no start opens the volume while the owner has no connection. | The owner reconnects. | `VOLUME/TAG/own/START` |
| A client says goodbye, keeps its cache, and returns after another has written. A process behind `attach` whose second connection writes and says goodbye, while its first is lost, is one. | A program is run twice. | `VOLUME/TAG/own/START` |
| An outdated client returns to `attach`'s socket through a new process of a forking relay. | A new program opens the socket. | `VOLUME/TAG/own/START`, or a tag on `attach`'s port. |

An independent tester (a model) also saw by reading that a workstation which is put back to a snapshot of its memory reuses write numbers under one generation. A unit would refuse those below its low-water mark, and acknowledge the last few as duplicates without storing them.
That was not run, has no test, and no fix was built. A unit could tell such a write from a repeat only by keeping a checksum with each number, and the workstation's own cache would be out of date all the same.
