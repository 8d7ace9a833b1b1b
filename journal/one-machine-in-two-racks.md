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

The server is still admitted before its neighbour has been found `down`, as when the managers rebooted too, or where the ID is missing or shared. `TestAMachineIsKnownBeforeItsServerIsFoundDown` is expected to fail.
Once the neighbour runs, the machine takes no new copies, and is drained if a unit has both there.
