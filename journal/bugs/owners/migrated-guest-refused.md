# A migrated guest was refused for good

An independent tester (a model) showed it with a real migration on a shared volume, opened as `VOLUME/TAG`. The source reconnected after the target had opened, and every write of the guest then got `EPERM`. The last release served it.

## Cause

The fix for [late writes](late-writes-on-shared-volumes.md) hung up on a replaced connection only if it had opened with `/own`, which the manual says takes nothing on a shared volume.

## Fix

Any replaced plain connection that has never written is hung up on. One that has written still gets `EPERM`, or two guests would take turns for ever.

## Tests

`TestAMigrationsTargetIsHungUpOnWithoutOwnToo`. Two tests in `replace_test.go` expected `EPERM` for a connection that had never written, and now take a hang-up.

## Cost

A client that does not reconnect, such as a fio job with no tag of its own, sees a closed connection where it saw `EPERM`.
