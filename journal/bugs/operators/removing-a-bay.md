# Removing one bay acted on its whole machine

**Found by** an independent tester (a model): the first row on real processes, and the second as a lead from reading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `node remove h1:2` said to stop its process and revoke its credential, which would stop every disk of `h1`. | The advice was older than bays. | It says to take the bay out of the list and reload. | `TestTheRemovalOfABayAdvisesNothingAgainstItsMachine` |
| A gateway that was told to avoid its link to one bay went on detouring to the whole machine after that bay's removal. | The bays share one link, and no verdict is lifted for a removed node. | The link drops the mark as it forgets the node. | `TestAMachineIsNotAvoidedForABayThatWasRemoved` |

## Two guesses that were wrong

- The tester guessed that the mark would stick if one bay applied a verdict and another its lifting. Only gateways are told to avoid links, and a gateway has no bays.
- A process with no disks listed follows no log, so it keeps the managers' addresses that it last heard. Those are never older than its settings, which a reload cannot change.
  If every manager has moved since, it needs new settings and a restart, as a lone server that was stopped does. It has no disk to disturb then.
