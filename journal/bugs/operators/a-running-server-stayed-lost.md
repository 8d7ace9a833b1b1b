# A running server stayed lost, and a needless loss was advised

**Found by** a tester (a model), with real processes.

**How it showed.**

- A server with an only copy is merely cut off during a power cut, and `recover` goes on without it. After the heal it reports on its sound disk. Its unit gives `EIO` for good, and `status` prints an `accept-loss` that loses acknowledged writes.
- A hung server is declared lost, its partner's disk dies, and it wakes with a whole copy. `status` advises to accept the loss "on any working server", which leaves the unit with nothing.

**Cause.** Only a start ends a declaration. An earlier fix returned cut-off servers to service, but went by a flag that is set only if both copies of some unit were absent. It had fixed its script, and not the kind.

**Fix.** Any server that `recover` went on without returns once it reports a working disk. An operator's own `disk-lost` still stands until a start, since it may be meant for a disk that seems to work.
But while such a server may have the best copy of a unit that waits, `status` asks for its restart and prints no loss.

**Tests.** `TestAnOnlyCopyThatWasOnlyCutOffServesAgainAfterRecover`, `TestAStaleCopyThatWakesAfterItsDiskWasDeclaredLostIsNotPassedOver` and `TestAnOnlyCopyThatWakesAfterItsDiskWasDeclaredLostIsNotPassedOver`.
