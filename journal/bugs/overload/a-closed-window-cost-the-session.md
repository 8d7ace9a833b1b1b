# A deep queue cost QEMU its iSCSI session

An independent tester (a model) ran 256 writes at a time under a limit. QEMU dropped its session after 20 s, and came back write-protected.

## Cause

libiscsi's pings take command numbers. The window closed at 128 commands, so they were never sent, and QEMU gives up after three. An outage behind a patient `attach` closes the window too.

## Fix

A window that closes is widened by 128, and a NOP-In says so. Each further place has staging memory for its immediate data, and is given back as tasks end. A quarter of that memory is left for logins.

Counting only the tasks that hold staged data was rejected by arithmetic: it admits 192 of those 256 writes, and the ping then waits 13 of QEMU's 15 s.

## Tests

`TestANumberedPingIsAnsweredBehindADeepQueue` failed at 128 reads without the fix. `TestCommandsPastTheWindowAreIgnored` finds the window's end.

## A second attempt

That window ended at 1,408 commands of any kind, and one session could take all the memory for widening. Now what a command does not need for its immediate data pays for more places, so reads reach 4,096.
A session also leaves others half as much as it holds (`TestADeepQueueOfLargeWritesLeavesRoomToWidenOtherSessions`). That costs a lone session of large writes some depth: by arithmetic it gets 1,024.

## What remains

Any window has an end, and a ping that waits behind it never reaches the target. `TestANumberedPingIsAnsweredBehindAnyQueue` shows that.
While windows are wide, a new session may be offered less immediate data.
