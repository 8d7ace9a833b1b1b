# The hand-over succeeded on a volume that had lost its mount

Seen once by an independent tester (a model): after `attach` was killed the volume stayed unmounted, and the manual's hand-over exited 0, though an unsynced file was gone.

The recipe relies on `sync --file-system` to fail if files have not reached the volume. On a folder that is not mounted, that syncs the workstation's own disk.

It now begins with `mountpoint`, as the backup's recipe does. That does not bring the file back, and says nothing if the volume has been mounted again since.
The test is `TestTheHandOverRefusesAVolumeThatIsNotMounted`, with stand-ins for sudo, sync and systemctl. The tester's case was not repeated.
The cost: a volume that was unmounted on purpose must be mounted again for the recipe, or have its device's unit stopped by hand.
