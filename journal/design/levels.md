# Upgrades that stop nobody: a level in the log

## The problem

Every release so far changed the wire version, so every upgrade stopped the cluster and unmounted every workstation. It could not be undone: a server raised its store as it opened it, and a new leader's first entry stopped every old manager.
A server that rebooted onto a newer package by accident converted its store, could not join, and was then refused by the old program too.

## Options

| | a level in the log | every process re-executes at one moment |
| --- | --- | --- |
| Code for compatibility | One check for each new feature | Little between nodes, but `attach` still needs it |
| Stall | One hand-over at a time | Every copy restarts, so units wait for every gateway |
| A node that is cut off | Upgrades later | Is shut out |
| Clients with TLS | Reconnect after a drain | Dropped: Go cannot hand TLS state over |
| A bad release | Hits one rack, and can be undone | Hits everything |

The level was chosen on these arguments. The other was not built.

## The rules, and where each is

1. A release supports its own level and the one before, and a gateway takes an `attach` that is four behind. Greetings carry the range, and any overlap links (`link/release.go`).
2. A Join records the node's release, and is refused if that lacks the level. The raise checks the same records, so the log orders the two (`placement/level.go`).
3. A process accepts all that it understands, and sends or stores only what the level allows. So nodes need not switch together.
4. Entries and snapshots carry the cluster's level, and not the program's. The raise takes a snapshot.
5. A store is raised when a delta brings the level (`store/format.go`).
6. Bytes are signed, and not structs (`wire/signed.go`).

## Choices along the way

**The raise is written at the old level.** The first idea was that the first entry of the new format raises it, as at earlier upgrades. But then a refused raise would raise it too.
An entry that was proposed just before the raise can commit just after it, so an entry counts as of the higher of its own level and the state's.

**Managers' releases are asked for, and not logged.** They do not join. One that is put back between the question and the commit stops as it applies the raise, and says why.

**A server asks before it converts, and only then.** Asking at every start is a simpler rule, but after a power cut no server could replay its journal until a leader stood. A store that needs no conversion is left in a format that the last release reads.
The first version read the manifest apart from `Open`. A read error there had to count as "may convert", so a server with a failing disk waited for managers before it could say so. The question is now inside `Open`.

With b302a5a5's own program as the old release, a server that was killed and started on this one left every byte of its folder as it was. A manager rewrites its log at each start, with the same records in the same format, and the old program reads that.

**A restore takes the highest level in the backup or any catalog.** At first it took the backup's, so one from before `upgrade finish` lowered the level under stores that were raised, and invited the old release back.
The stores' formats would not do, since a level need not change those. Managers whose release lacks that level refuse to finish.

**Signed bytes travel beside the records.** A server's delta has each record twice: decoded, and as it was signed. Sending it once would have changed every reader of a delta, to save about 100 bytes a record.
The message that is signed is byte for byte what b302a5a5 signed, so the records in its catalogs still verify.

**The later release is an overlay.** The test makes ten replacements in the source, through `go build -overlay`. A build tag would have left code for an imaginary release in the product.

**Maintenance is checked in the log.** `maintenance on s1` and `maintenance on s2` each used to succeed, and clients got `EIO` once both were stopped. A check in the command would let two operators race. A move's target counts as a partner.

**So is the last gateway.** The command carries `KeepGateway`, which no released entry has, so those replay as they did. A gateway names no rack or machine, so it goes with the servers at its host.
The log's record alone was not enough: with g1 killed or paused a second before, `node drain g2` still succeeded. So the leader also asks the others. Waiting for all their answers let one hung gateway delay a drain by a second,
which `TestADrainStopsAHandshakeThatIsUnderWay` caught. It now takes the first.

## Measured

`TestALoadedClusterRollsToALaterReleaseAndBack` restarts 3 managers, 6 servers and 3 gateways in each roll, with `attach` at 200 requests a second and QEMU's NBD and iSCSI drivers beside it. No request failed.
On three busy cores, the longest stall that `attach` saw from the restarts themselves was 48, 36 and 41 ms in the three rolls of one run. Beside other tests it was 53, 62 and 34 ms.
With both guests at work, nine rolls on five shared cores gave 28 to 66 ms. Fifteen on two cores, beside a second lab and at a load average over 200, gave 58 to 627 ms, and ten were over 100.

`bench roll` follows the same steps, through the same code, with three editors on `attach`. It restarts the same release, so it times the restarts and no conversion.
On a quiet machine with 32 EPYC cores, at `8e6e966d`, no request failed and every answer was right. These are the longest stalls of three runs at each rate, in ms:

| restarting | 600 requests a second | 6,000 |
| --- | --- | --- |
| Nothing | 62, 17, 21 | 55, 45, 39 |
| Managers | 15, 12, 14 | 31, 18, 20 |
| Servers, a rack at a time | 39, 32, 26 | 57, 50, 60 |
| Gateways | 24, 13, 10 | 44, 78, 30 |

The first row comes just after the volumes are filled, which may be why it is worse than the second. On two cores at a load average of 70, one run gave 97, 54, 452 and 456.

Both of QEMU's drivers wait for their one gateway until it is undrained. With a write waiting, neither failed after 45 s of refused logins, and the iSCSI one came back up to 8 s after the undrain.

## What remains

- A manager that skips a release can still link to those in between. If it then leads, it raises the level as a stop of the whole cluster would. The manual says to skip none.
- The check that a server makes before it converts is of the level alone. A folder that is pointed at another cluster's managers is converted, and then refused.
- Primaries return to a server after its maintenance only once the cluster has been calm for the `cooldown`.
- Nothing knows the rack of a gateway on a machine of its own, or which gateways a workstation lists.
- A roll's planned stops show in `incidents` as racks that could not be reached.
