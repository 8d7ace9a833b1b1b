# A manager panicked on an entry that it could not decode

Known from the project's own notes, and shown on real processes by an independent tester (a model).

After a downgrade, a manager met a committed entry of a later format. It was right not to skip it, but it ended in a panic and a stack trace,
with the reason buried at the top. The state machine had no way to return an error.

`consensus.Machine.Apply` now returns one. The manager stops as it does for a failed disk, and its last line says which release to run.
[A replay that differs](upgrade-replays-a-refused-command.md) stops by the same path.

The test is `TestAnEntryOfALaterReleaseStopsTheManagerWithAReason`. The fix costs nothing.
