# A release left a guest unable to boot

**Found by** an independent tester (a model), in passing, on real processes.

**How it showed.** A guest with a start crashed. It later ran with none, and crashed again. After `volume release --no-bar` it still got a read-only export, until `volume readmit`.

**Cause.** The first run is kept, and shuts out every start unless a later run has taken its place. The release forgot that later run.

**Fix.** A release from an owner keeps a guest's runs if one of them has taken the place of an outdated run with a start.

**Test.** `sim` `TestAGuestThatCrashesTwiceBootsAfterARelease`. It was not run again on real processes.

**Cost.** None is known. Another client's write outdates that guest, as it did before.
