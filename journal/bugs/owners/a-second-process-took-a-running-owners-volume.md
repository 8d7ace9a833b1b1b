# A second process took the volume from an owner that was still running

**Found by** an independent tester (a model), with a real QEMU.

**How it showed.** `attach` restarted under an idle QEMU that owned the volume. Another program on the socket could then write. QEMU hung at its next request, and could never write what it had cached.

**Cause.** A socket's processes have one identity, so the log takes any of them for the return of an owner that has lost its connection. That is what lets a program start again after a crash. `attach` objected only for owners that were connected to it.

**Fix.** The answer to a process's registration names the owner's token. If the `.writer` file has that for another process that has not exited, the newcomer only reads. No entry of the log changes, so it needs no level.

The suggestion was to name the stored token as a rival. But many processes may have tokens, and the file does not say which of them owns the volume.

Another tester (a model) then found that a killed owner kept its successor out until its parent had waited for it. A zombie now counts as exited (`TestAProcessHasExitedBeforeItsParentWaitsForIt`).

**Tests.** `TestAnOwnerThatStillRunsKeepsTheVolumeFromOtherProcesses`, and the tester's script.

**Cost.** A program that has closed its connection without a goodbye keeps the volume until it exits. If `attach` cannot see its PID namespace, that takes `volume release --no-bar`.
