# One volume's stop held up the others on its workstation

**Found by** an independent tester (a model), on real systemd in an emulated guest. 54d7575 has it too.

**How it showed.** While one volume's `causeway-nbd@` or `causeway-device@` was stopping, no other volume could connect or remount. A busy mount makes that a minute, and in an outage it has no limit.

**Cause.** Both units wanted `modprobe@nbd.service` and were ordered after it. That unit does not stay active, so each connection queued its start anew. systemd holds a start behind the stop of every unit that is ordered after it.

**Fix.** Each unit runs `modprobe` itself, in `ExecStartPre`. Neither has a sandbox. A failure is ignored, as `modprobe@` ignores it, so a kernel with the driver built in needs no `modprobe`.
By reading, there is no twin: all else that volumes' units are ordered after is the volume's own, or a target that stays active.

**Not taken.** `RemainAfterExit=yes` on `modprobe@nbd.service` cures it too, but that unit is systemd's, and other programs use it.

**Test.** `packaging` `TestOneVolumesStopHoldsUpNoOther` and `TestADevicesUnitLoadsTheDriverItself`, which read the units. `guest` `TestWorkstationKeepsItsFiles` mounts through both units, but stops none beside a start.

**Cost.** None.

On real systemd in an emulated guest, a second volume now connects in 6 to 10 s while the first is stopping, through either unit.
