# Commands succeeded before their effect held

**How it showed.** On real processes, with a unit cut off together with a gateway, `volume release --force` and `volume access --remove` exited 0. The old owner then wrote, and the removed reader read.
With no server running, a change of access exited 0, and a restore of the managers undid it. Each printed a warning, which a script does not read. `credential revoke` and `volume delete --force` were alike.

**What cannot be fixed.** The cut-off unit [must go on serving](../../design/what-no-node-can-know.md). Only the statement can be mended.

## Options

| rule | why not |
| --- | --- |
| Warn, and succeed | That was the fault. |
| Refuse until the nodes are back | `revoke`, `disk-lost` and `managers remove` are needed in just such an outage. |
| Succeed once every node has heard | One dead gateway of 120 would fail every change of access. |
| Succeed once the volume's servers have heard | A reader could not be added to a volume with one unavailable unit. |
| **Succeed once every gateway, or every server that may answer for the volume, has heard** | Chosen. A request needs one of each, and either refuses a client that it knows to be shut out. |

A dead server stops counting once its units go on without it, so a dead server and a dead gateway together fail nothing.
A fence still has to reach the servers, since a gateway may have sent the write already. So does a revocation, which may be of a gateway's own credential.

Until then the command is *pending*: it has acted, the API answers 503 with the result beside the error, and the command line repeats it for 15 s and exits 1. `unsaved` is gone: that is pending too.
A refusal that no server could save stays a refusal. It has changed nothing, and a 503 would hide its reason.

## Repeats

A repeat of a success must not turn into a 503 because nodes have gone away since. A release already noted in the log that its fence had arrived.
Now every command with a key notes its success in that way, and a repeat then asks no node.

## Two holes in the first version

A second tester (a model) found both.

- **A removed gateway did not count.** It may only be cut off, so after `node remove` a change of access or a deletion succeeded while it served on. It now counts as never having heard.
  Counting it only for servers that have missed its removal would need that epoch in the log. So a cluster that has ever removed a gateway always waits for the servers, as one with a dead gateway does.
  That made `delete --force --now` fail beside any dead server, since a destroyed volume has no servers on record. The entry's result now names them. Only a repeat still waits for all.
- **A server that knew of a deletion still served reads** to a gateway that did not. It now has them judged again, as after a change of access.

`TestRemovingACutOffGatewayCompletesNoCommand` and `TestAGatewayThatMissesADeletionReadsNothing` show them.
On real processes, a leader that was killed under a pending command, and the revocation of a cut-off server with an only copy, gave no false success.

## Cost

One more entry of the log for each command. In an outage a command takes 15 s to fail.
`volume show` asks the servers for their fences, and waits up to 1 s for a silent one.

The longer command moved a power cut in `TestARestoreWeighsADiskThatWasDeclaredLost` into the rebuild that follows `disk-lost`, and it failed in 8 of 120 runs, against none before.
The wrong guess was that the new entry changed what a restore reads. The old code with a pause of 10 ms failed in 6 of 14: the unit stops, as it should, but `status` offers the older disk.

**Tests.** `TestACommandIsPendingWhileAUnitIsCutOffWithItsClient`, `TestARemovedReadersUnitsAreUnfencedUntilTheyHear`, `TestADeadServerAndADeadGatewayFailNoCommand`,
`TestARestoreKeepsAChangeThatNoServerCouldSave`, and `TestACommandThatDoesNotHoldYetFails` on real processes.
