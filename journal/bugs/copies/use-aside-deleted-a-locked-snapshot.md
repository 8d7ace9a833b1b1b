# Comparing a set-aside copy deleted a locked, cloned snapshot everywhere

An independent tester (a model) found it on real processes.

**How it showed.** Only a server that a restore gave up had heard that a snapshot was deleted. The operator locks and clones it. The server returns, and `use-aside` brings its copy back for a comparison. The snapshot was then deleted in every unit, and the clone gave `EIO`.

**Cause.** One unit's merging layer tells a restored log that it has forgotten a deletion. That does not follow for a copy of a history that was passed over.

**Fix.** A unit no longer reports the layer of a listed snapshot that is older than its last acceptance. It only counts as lost for that snapshot, and merges the layer when a later deletion needs its turn.
Sparing only locked and cloned snapshots would have lost the others, and needed a level.

**Test.** `TestACopyThatIsBroughtBackDeletesNoSnapshot` fails without the fix. The tester's script passes.

**Cost.** After a restore that forgot a deletion, such a snapshot may be listed again, as lost, until it is deleted once more.
