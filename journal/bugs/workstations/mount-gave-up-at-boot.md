# A mount that failed at boot was never tried again

**Found by** an independent tester (a model). It showed the time-out in a guest, and gave an exit of `attach` as a lead.

**How it showed.** With the servers back two minutes after the gateways, `mount` blocked, and systemd ended it after 90 s. Any exit of `attach` or nbd-client at boot, as for a refusal, also failed the mount for good.

**Cause.** systemd gives a mount 90 s, and never repeats a job that failed.

**Fix.** The [generator](poweroff-unmounted-under-programs.md) lifts the time-out, and names `causeway-remount@` for any failure. That starts the mount again every 10 s.
A start by hand still gives its error at once. Stopping the mount or its device ends the attempts, so a volume that was handed over is not mounted again.
A mount that fails within a minute on a connected device is not repeated: its file system needs a person, who may be writing an image to it.

**Test.** The power cut in `TestWorkstationKeepsItsFiles`: the units first fail for want of their settings, and the servers come last. A drop-in of 1 s stands for systemd's default.
A mount that outlasts the hour's deadline was not tried.

**Cost.** It overrides an `x-systemd.mount-timeout` on such a line.
