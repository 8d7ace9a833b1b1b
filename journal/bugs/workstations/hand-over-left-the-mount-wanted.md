# After a hand-over, a service could take the volume back

An independent tester (a model) found this in an emulated guest, by following the manual. The recipe removes the line from `/etc/fstab`, but systemd still had its unit. The next start of a service with `RequiresMountsFor=` mounted the volume and owned it.

The recipe now ends with `systemctl daemon-reload`. That must come last, or the unmount would lose its endless wait.

The test is `TestTheHandOverEndsByMakingSystemdForgetTheMount`, and the tester's guest stays unmounted. There is no cost.
