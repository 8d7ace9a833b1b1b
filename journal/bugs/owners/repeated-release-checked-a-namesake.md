# A repeated release checked another volume's fence

**Found by** an independent tester (a model), by reading [the fix for repeats](../operators/repeat-refused-by-an-early-check.md), which made it worse, and then on real processes.

**How it showed.** A release was in the log, but its owner was cut off with the volume's servers. The volume was deleted by force, and its name used again. The release's repeat then succeeded, and the log noted that the fence had arrived.
After an `undelete` it still succeeded, while the old owner's writes were acknowledged.

**Cause.** The repeat awaited the fence of whichever volume had the name, or of none.

**Fix.** It awaits that of the volume in the log's answer.

**Test.** `sim` `TestARepeatedReleaseWaitsForItsOwnVolumeInTheTrash` fails without the fix. The tester's script now gets 503.

**Cost.** Such a repeat fails until the volume's servers are back.
