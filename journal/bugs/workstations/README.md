# Bugs on workstations

These lie in what systemd and the kernel do, so test them on a real kernel.

- **Things stopped in the wrong order.** A poweroff [unmounted under programs](poweroff-unmounted-under-programs.md), or stopped `attach` under its clients.
- **Unmounted was taken for unused.** A [container](hand-over-under-a-container.md), a [loop device or a plain opener](stop-missed-plain-openers.md) still had the device.
- **A retry undid an operator's stop** ([a hand-over](remount-undid-a-hand-over.md)), or a failure was [never retried](mount-gave-up-at-boot.md).
- **A name stood for a thing.** A [link](stale-link-hit-another-device.md) outlived its device, and a [bind mount](bind-mount-passed-the-mount-guard.md) passed for the disk.
- **One volume held up the others** through a [lock that they share](stuck-disconnect-held-up-all-volumes.md).

## Entries

<!-- generated: titles -->
- [A reader that reconnected was given another snapshot of the same name](a-reader-was-given-another-snapshot-of-its-name.md)
- [With a relative socket path, a second attach passed for a restart](a-relative-socket-path-passed-for-a-restart.md)
- [`attach` in a container took all processes for one](attach-in-a-container.md)
- [`attach` started again in another cluster](attach-started-again-in-another-cluster.md)
- [`attach` took either of two clusters](attach-took-either-of-two-clusters.md)
- [The backup recipe froze the workstation's own disk](backup-froze-the-root.md)
- [A bind mount of an unmounted disk passed the mount guard](bind-mount-passed-the-mount-guard.md)
- [A bind of a bind passed the mount guard](bind-of-a-bind-passed-the-mount-guard.md)
- [`causeway-nbd@` could not be stopped while it waited for its gateway](connecting-unit-could-not-be-stopped.md)
- [`iscsi-ls` found nothing at a gateway with fifty volumes](discovery-failed-with-fifty-volumes.md)
- [An early stop of a workstation's unit was lost](early-stop-of-a-unit-was-lost.md)
- [A full /tmp kept a volume from mounting, and leaked devices](full-tmp-leaked-devices.md)
- [A hand-over in a long outage lost a file, and exited 0](hand-over-in-an-outage.md)
- [The hand-over left `attach` running](hand-over-left-attach-running.md)
- [After a hand-over, a service could take the volume back](hand-over-left-the-mount-wanted.md)
- [The hand-over disconnected a file system that a container still had](hand-over-under-a-container.md)
- [The hand-over succeeded on a volume that had lost its mount](hand-over-vouched-for-an-unmounted-volume.md)
- [Joined writes were still counted as ahead of a goodbye](joined-writes-stayed-ahead-of-a-goodbye.md)
- [Replies would have hung before Linux 5.4](kernels-without-a-window.md)
- [Linux's iSCSI initiator gave up long before its hour](linux-gave-up-long-before-its-hour.md)
- [A poweroff unmounted early if the mount's path had a link](mount-behind-a-link.md)
- [A mount that failed at boot was never tried again](mount-gave-up-at-boot.md)
- [`causeway-nbd@` waited 15 s, and not an hour](nbd-unit-waited-15-seconds.md)
- [needrestart would restart every node after an upgrade](needrestart-restarted-everything.md)
- [After an upgrade in place, a killed `attach` left its requests hanging](no-abort-after-an-upgrade-in-place.md)
- [One volume's stop held up the others on its workstation](one-volumes-stop-held-up-the-others.md)
- [A look at a volume broke its owner's iSCSI session](ping-broke-qemus-iscsi-session.md)
- [`attach`'s port lent its credential to every user](port-served-every-user.md)
- [A poweroff cut off a disk image that lay on the volume](poweroff-cut-off-an-image-on-the-volume.md)
- [A poweroff stopped `attach` under the clients of its socket](poweroff-under-a-sockets-client.md)
- [A poweroff unmounted a volume under running programs](poweroff-unmounted-under-programs.md)
- [Over iSCSI, QEMU read zeros where it had just written](qemu-read-zeros-where-it-had-written.md)
- [The retry of a mount undid a hand-over](remount-undid-a-hand-over.md)
- [Interrupting a program as it saved killed the mount](signal-kills-the-mount.md)
- [Stopping a unit could disconnect another program's device](stale-link-hit-another-device.md)
- [A stop missed a device that was open under another name](stop-missed-another-name.md)
- [A stop missed loop devices and programs that had the device open](stop-missed-plain-openers.md)
- [A mount that was stopped in an outage was mounted again](stopped-mount-came-back.md)
- [A disconnect that waited for a full socket held up every volume](stuck-disconnect-held-up-all-volumes.md)
- [A client of the empty export name went on into another volume](the-empty-export-name-passed-to-another-volume.md)
- [A snapshot's silent reader, and one on a host's namesake, were forgotten](two-more-silent-readers-were-forgotten.md)
- [A unit that waited for its gateway spoiled the other unit's stop](waiting-unit-spoiled-the-others-stop.md)
- [Writes before a `DISC` were dropped if the client closed at once](writes-before-a-hasty-goodbye-were-dropped.md)
<!-- end -->
