# A reboot loop, or changes of leader, put a rebuild off for ever

An independent tester (a model) let a server return for 3 s before each `rebuild-after` ran out. Its units stayed on one copy. That changing leaders do the same was known
on paper.

## Cause

The wait belonged to one verdict and one leader.

## Fix

The log adds up a server's time down, on the clock that cooldowns use, until its copies are current or it has stayed up for `rebuild-after`. A new leader still needs its
own evidence that the server is down.

## Test

`TestARebuildStartsWhateverRestartsItsWait`. Four transcripts changed by a second, since the wait now begins with the verdict's entry and not a tick later.

## Cost

About 30 empty entries while a server is down. A server that fails again while catching up is rebuilt sooner.

## Stalled copies

The wait for a copy that makes no progress on a running server was at first left to one leader. Now the leader tells the log of it every 10 s, and the next goes on from there.
The test is `TestAStalledCopyIsRebuiltThoughLeadersKeepChanging`, and the cost 30 entries for each stall.

Taking that over at once failed. Progress means less left than ever before, and a new leader has no "before", so it took a copy's ups and downs for progress. It now watches for 10 s first.
Leaders that changed more often than every 20 s [still put such a rebuild off](short-terms-put-a-rebuild-off.md).
