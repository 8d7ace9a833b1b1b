# One machine with two addresses counted as two racks

**Found by** the project's developers (models), who listed it in the manual as a limit.

The manual left it to the operator, and nobody had shown it. A mistyped rack could put both copies of a unit on one machine.

## Cause

Machines were told apart only by their addresses.

## Fix

A Join has a hash of the kernel's boot ID, and the rule for one host covers servers that share it. Servers on loopback, as in a lab, are left out. The system's ID was not
taken: clones of one image share it, and would be refused.

## Test

`TestAMachineWithTwoAddressesIsInOneRack`, of the state machine. The check of the deployment guide runs its hosts on one kernel, and now gives each a boot ID.

## Cost

Containers on one machine can no longer be several racks, except on loopback.

## What failed, and what is left

At first a new server was not refused if its neighbour had not run since the machine's last boot. A Join now also has a hash of `/etc/machine-id`.
Since clones share that, it refuses only a new server, only while the neighbour is `down`, and not once servers of several racks have the same ID.
The tests are `TestAMachineIsKnownAfterItsReboot` and `TestClonesOfOneSystemAreSeveralMachines`. It was not tried with a real reboot.
The cost is that the first clone in a second rack is refused while its sibling is down.

That still admitted the server before its neighbour had been found `down`, as when the managers rebooted too. The leader now holds such a join until the neighbour's recorded process reports,
which shows two boots running at once, and so two machines. After 10 s of silence it refuses. The tests are `manager` `TestAMachineIsKnownBeforeItsServerIsFoundDown` and
`TestACloneOfARunningServersSystemJoinsAnotherRack`. The first clone in a second rack waits about a second.

The server was still admitted where the ID was missing, or shared by several racks.

## The rule now

A new server off loopback is refused if its machine has no ID, or another rack has that ID. That replaces the test for `down`, the exception for clones and the leader's hold.
Servers that the log has are not asked, so an upgrade locks nobody out. Entries of format 5 replay by `format5_racks.go`.

The other option was to widen the hold: admit a server with a missing or shared ID once every server that it could be has reported from another boot. Clones and containers would then start unchanged.
But whether a server may join would depend on which others are away, so a replacement would be refused just when it is needed, and the timer would stay. We took the plain rule.

Its cost is that clones need new IDs, and most containers have none. They mount the host's file, or copy it into the setting `machine_id`, which hashes to the same number.
An ID that is made up for each container defeats the check, as does an old server with no ID on the same machine. Once that neighbour runs, the machine takes no new copies, and is drained if a unit has both there.

The tests are `TestAMachineIsKnownAfterItsRebootThoughClonesShareItsID`, `TestANewServerNeedsAMachineIDExceptOnLoopback` and `TestServersThatAnEarlierReleaseAdmittedNeedNoIDOfTheirOwn`. Those of clones that joined are gone with their rule.
