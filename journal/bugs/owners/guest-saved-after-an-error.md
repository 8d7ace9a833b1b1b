# A guest that was saved after an error was resumed into a new volume of its name

An independent tester (a model) deleted a running guest's volume, made it again, and had another client write. The guest got `EIO`, was saved, and was resumed under a new start. It wrote over the other's block.
So did a guest that was saved after a release and another's write, with no error.

## Cause

A guest's visit gives its start up at its goodbye, and only then shuts out other starts. A goodbye after an error had been made not to count, so the log never heard of it. And an outdated visit always kept its start.
The new test showed a twin: a gateway dropped every goodbye that an `attach` sent for a volume that had lost its name.

## Fix

The log hears of a goodbye that does not count, as `Leave.Parted`. A guest then gives its start up, unless it is outdated and has a later run that is not.

## Test

`TestAGuestThatIsSavedOnceItIsOutdatedIsNotResumed`.

## Cost

One more field in the log and on the wire. A guest that is shut down after it was outdated needs `volume readmit` before it boots, as one that was shut down earlier does.

## What remained

A guest that is saved with no connection says no goodbye, and looks like one that crashed. That was [fixed later](guest-saved-on-a-read-only-connection.md).
On a shared volume a later run counts once it has opened the volume, even if it has yet to write.
