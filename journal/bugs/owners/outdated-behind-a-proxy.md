# A sign of life cleared an outdated client

An independent tester (a model) had QEMU read a volume through the manual's HAProxy. Another client wrote and left. A firewall then reset QEMU's side of its connection.
QEMU reconnected, got a writable export, and overwrote the other's block.

## Cause

The log let a new connection in if the identity's outdated one showed life, reasoning that the new one must then be another client's. HAProxy acknowledges for a client that has gone,
and a client may also reconnect before it closes. For an owner a false "alive" errs on the safe side. Here it erred on the other.

## Fix

No sign of life clears anybody. An identity is refused while any outdated connection of it is listed, tagged or not. The gateway still asks after that connection, but only to find a goodbye
that is on its way, so it spends no early byte. `volume show` now lists such an identity as outdated while its connection is open, too. Entries from before log format 5 keep the old rule.

## Tests

`TestAnOutdatedClientIsRefusedWhileItsOldConnectionSeemsAlive`, in the simulation. `TestAnOutdatedConnectionThatLivesShutsNobodyOut` asserted the faulty rule, and now asserts the new one under another name.

## Cost

A program that has had a writable export open since before another identity wrote keeps the other programs of its identity read-only, until it disconnects or `volume readmit` is run.
