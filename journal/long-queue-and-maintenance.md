# A long queue still leaves the only copy on a server in maintenance

Found by an independent tester (a model), by trying to break the fix for a change of primary under heavy writes. It is open, and no fix has been tried.

With more than 3 s of writes queued towards the new primary, `maintenance on` returns at once, and the hand-over times out 3 s later. The old primary then becomes the only
current copy, so its reboot gives `EIO` until it is back. No data was lost. The command would have to wait for the hand-over, and not only for two copies.

The script `long-queue-leaves-the-only-copy-in-maintenance` is expected to fail.
