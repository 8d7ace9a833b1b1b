# A kept copy that was whole was set aside as incomplete

Found by an independent tester (a model), by restarting a server that kept a replaced copy.

After `use-aside` the data was right, but parts that had never been written gave `EIO`. The catalog saved a stray's epoch, and not whether it was complete, so the next start assumed that it was not.

The catalog now saves both. The test is `TestAKeptCopyIsStillWholeAfterARestart`. The cost is one more entry in the catalog for each stray.
