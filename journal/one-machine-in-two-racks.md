# One machine with two addresses counted as two racks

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

A new server is not refused if its neighbour has not run since the machine's last boot. `status` warns once it has. `TestAMachineIsKnownAfterItsReboot` is expected to
fail.
