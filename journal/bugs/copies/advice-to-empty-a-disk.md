# The runbook's advice could discard only copies

An independent tester (a model) followed "After a power cut" for a server that had a unit's only current copy, and got `disk-lost`. The page said that starting it on an empty disk
keeps units from stopping, and the changelog said so too. That lost the unit's acknowledged writes, while `status` said to start the server on its own disk.

The advice came with [the rule that stops such units](../../../docs/runbook.md#after-a-power-cut), and its two conditions missed this case. We removed it and did not add a third: emptying a disk is never needed.

The test is `TestNoPageAdvisesEmptyingADiskThatWasDeclaredLost`, which only reads the pages. The cost is that an operator always chooses between the copies of a unit that stops.
