# `maintenance on` called a reboot safe that gave errors

**Found by** two independent testers (models), on real processes.

**How it showed.** The command was waiting, since its server had a unit's only current copy. That server paused for a few seconds, and the command exited 0.
It also succeeded at once if the partner had just fallen silent, or was reached only through the server that was to stop. Each time the reboot gave `EIO`.

**Cause.** One missed answer was taken to mean "has stopped already". And a partner counted if the log had nothing against it: nobody asked it, or looked at its links.

**Fix.** The command never succeeds while the server has an only copy. A new question, `unready-partners`, has each partner answer now,
and searches the matrix for a chain of links from a gateway to it that avoids the servers in maintenance.

**Test.** The three tests of `cmd/causeway/maintenance_wait_test.go`.

**Cost.** For a server with only copies that really is off, the command now waits, and needs `--no-wait`. While the managers run the release before, partners are not asked.

**Not chosen.** Waiting while a verdict names the partner would miss a cut that is still settling, and hold up a repair for a partner that can serve by a detour.
Passing a server whose port refuses would end the wait at a restart.

**Later.** It had [two holes](maintenance-believed-silent-gateways.md).
