# A new primary with a hung disk could have the old one dropped

**Found by** a model, from reading the code. Neither the first record nor the commit says whether it was a tester or a developer. The replica's test world showed it, and another developer (a model) later did on real processes.

**How it showed.** In a swap whose hand-over took too long, the new primary asked to go on alone, though its disk's probe hung.

**Cause.** That request heeded a stalled or slow disk, but not the probe. It is the twin of [the idle server's](idle-hung-disk-went-on-alone.md).

**Fix.** A probe that hangs holds this request back too.

**Test.** The transcript `hung-successor`.

**On real processes.** Two servers, with `suspect-after` at 10 s, so that a pause alone drops nobody. The secondary's file system was frozen just before its probe. Two seconds into the probe the primary was paused and put in maintenance, which swaps the roles. It ran again 5 to 8 s later.

| build | only current copy | a write after the pause |
| --- | --- | --- |
| 54d7575 | the frozen one | `EIO` |
| without the fix | the frozen one, 3 s after the swap | `EIO` |
| without the fix, and with no pause | the sound one | served |
| with the fix, three runs | the sound one | served |

**What is left.** A first script did not time the freeze by the probe, and the frozen copy won despite the fix. Most likely its probe had not yet hung for long enough to count, as in [the idle server's case](idle-hung-disk-went-on-alone.md).

**Cost.** Such a swap goes on as it does when the new primary's disk has stalled. In those runs the unit was unavailable until the old primary ran again.
