# Clients that look alike

These bugs are open. In each, two histories put the same bytes on the same connections, and one of them must be served. Those with tests have them in the simulation's `unrecognised_test.go`, marked as expected to fail.

| the history that goes wrong | the one that looks the same | what avoids it |
| --- | --- | --- |
| On a shared volume a client gives up the first write of its later connection, and writes the block on its earlier one. The first write then arrives. Its connection is still open, is behind a proxy, or had answered its probe before it was closed. | A migration's source writes, and then its target does. | One connection at a time, or `attach`'s socket. |
| A second guest with the owner's tag opens the volume while the owner has no connection, and neither has a start. | The owner reconnects. | `VOLUME/TAG/own/START` |
| A client that did not open with `/own` says goodbye, keeps its cache, and returns after another has written. A process behind `attach` that loses one connection, and then writes and says goodbye on another, is one. | A program is run twice. | `VOLUME/TAG/own/START` |
| A guest is saved, another guest with its tag boots and writes, and the first is resumed. | One guest is booted three times. | Discard a saved state when you boot afresh. |
| An outdated client returns to `attach`'s socket through a new process of a forking relay. | A new program opens the socket. | `VOLUME/TAG/own/START`, or a tag on `attach`'s port. |

The first version of this table claimed too much. An independent tester (a model) found four histories in it that do differ, and those are [fixed](look-alikes-that-differed.md).
Two guests with different tags and no start on one workstation's socket differ too, but are still one identity, since the socket ignores tags. No fix was built for that.

A workstation that is put back to a snapshot of its memory reused write numbers, and lost acknowledged writes. That is [fixed](writer-put-back-with-its-memory.md).

**Cost.** No fix, so no cost. [What a fix of each would cost](clients-that-send-the-same-bytes.md), and what four attempts broke, is recorded separately.
