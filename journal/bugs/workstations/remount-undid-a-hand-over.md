# The retry of a mount undid a hand-over

Found by an independent tester (a model), in a guest, by following the manual. No release had it: the retry is new.

The first try at a hand-over failed because a shell was still in the folder. The second succeeded, but systemd then left the mount's unit as failed.
That started the retry, and ten seconds later the old workstation had the volume mounted and owned it again.

The retry now ends if the unit had been mounted since it last began to start, since it was then the unmount that failed.
The test is `TestOnlyAMountThatNeverCameUpIsTriedAgain`, with a stand-in for `systemctl`. The fix costs nothing.
