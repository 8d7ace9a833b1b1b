# A clone's error came at twice the deadline

An independent tester (a model) wrote one sector twice while the clone's parent was dead. The second write failed after 25 to 28 s, not 15.

## Cause

Each call to a parent began a whole new deadline, so the time that its request had queued did not count.

## Fix

The call's deadline starts with its request's, or when the clone's unit was last seen slow and at work. It gets 3 s at least, as a write does after its claim, since it has yet to try a route.
A forwarded piece's calls keep a whole turn each: its sender has the deadline.

## Tests

`TestAClonesQueuedWriteFailsByItsDeadline` took 28 s without the fix. On real processes the error now comes after 16 s.

## Cost

None known.
