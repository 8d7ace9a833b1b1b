# Advice was never followed to its end

**Found by** a new test that follows `status` literally. Each sentence had a test of its own, but none checked where a chain of them leads.

The test drops a copy, writes beside a deputy, and then gives each of the three servers a fate: it runs, restarts, dies, is emptied or is reverted. That makes 120 disasters, with and without a dismissal and a power cut.
An operator who can bring nobody back runs what `status` prints. The wait must end, the block must have the latest value that the remaining disks can give, and no write may go without an accepted loss.

**How it showed.** 43 of the 120 failed, in three ways.

| what `status` did | cause | fix |
| --- | --- | --- |
| It offered an older copy, or an empty one, while the primary ran on a reverted disk with more. | Copies reported their heads only once a unit was lost, which a disk from the same start does not make it. | They report them for such a unit too, and the further copy is offered. |
| It advised `disk-lost` of that primary, so that the other copy could take a log which had been wiped. | The advice did not ask what the copy had gained. | The heads decide, once the copy has taken all that it can. |
| It said only "bring it back" of a server that was gone for good. | Only the refusal of `accept-loss` named the way on. | Those sentences name `disk-lost`, and when to run it. |

The first of those fixes made a bug of its own, which a tester (a model) found. A copy that is being refilled has no head, so an older disk seemed to be ahead of it. It now reports the head at which its refill began (`TestNoOlderDiskIsOfferedOverACopyThatIsBeingRefilled`).

An offer also came while the copy was still taking a closed log, and was then refused. `status` now says to wait for that.

**What is left.** Restores of the managers were added later, and showed that the test had asked too little in one case. After a restore, a reverted primary takes a closed log before it is accepted. With no restore it does not, so those writes are lost if the other copy is gone too.
That needs the primary to take a log that it must not wait for, which is a new path in the replica. Done simply, the log would lift the primary to its floor, and it would serve unasked without the writes that came after the dismissal. It was [built later](../copies/an-old-disk-took-no-log.md).

**Test.** `TestFollowingTheAdviceOfStatusLosesNoMoreThanItMust` plays one disaster in thirteen, and with `CAUSEWAY_ALL_DISASTERS=1` all 231. It does not cover three copies.
