# A spare file's old write error stopped a restarted store

**Found by** a developer (a model), when `TestCrashesWithLayers/5` failed once. It failed 5 runs of 700.

**Cause.** A write to `manifest.tmp` was lost, and the process was killed before its sync. Linux keeps such an error for the next sync of that file, by any process. So the next store stopped at its first checkpoint, on a sound disk.
A start already cleared such errors, but only those of the data files.

**Fix.** If the sync of a small file fails, the whole file is written and synced once more. That covers the manifest, the record of starts, and every other file that is replaced whole.

**Test.** `TestAFileIsReplacedThoughAKilledProcessLostAWriteToItsSpare` fails every time without the fix. We did not stage it on a real disk.

**Cost.** None unless a sync fails. A sync before each write would have been simpler, but costs a flush.

**Wrong guesses.** The change that was under test when it failed, and the checksums' file. Putting the file's name in the simulated error settled it.
