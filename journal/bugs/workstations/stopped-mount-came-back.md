# A mount that was stopped in an outage was mounted again

An independent tester (a model) found this in an emulated guest, by following the manual. A mount had waited for its servers for over a minute, and the user stopped it. When the servers returned, the workstation mounted the volume and owned it.

The stop kills `mount`, so the unit fails, and systemd starts our retry after the stop. The retry now ends if the mount ended by a signal.

The test is a case of `TestOnlyAMountThatNeverCameUpIsTriedAgain`, and the tester's guest stays unmounted. The cost is that a `mount` which something else kills is not tried again.
