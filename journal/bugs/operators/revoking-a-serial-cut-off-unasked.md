# Revoking a serial number cut off a writer, or the quorum, unasked

**Found by** two independent testers (models), on real processes.

**How it showed.** After a renewal whose file had not arrived, `credential revoke SERIAL` gave a writer `EIO`. With two managers' numbers the cluster lost its leader. By name the command asks.

**Cause.** It found holders only for names. [The earlier fix](revoke-cut-off-a-writer-unasked.md) chose that, so that a renewal would ask nothing.

**Fix.** The leader says who last showed each number: writers from the log, and nodes from its links. The command asks as for a name, so a finished renewal still asks nothing.
It first gives the holders 6 s to take up a new file, or a script that follows the manual would now stop. The leader refuses any revocation that would leave too few managers answering, through the API too.

**Test.** `cmd` `TestRevokingAManagersSerialAsksFirst` and `TestRevokingASerialNamesThoseThatStillUseIt`; `admin` `TestNoRevocationCostsTheManagersTheirQuorum`; `e2e` `TestRevokingAnOldSerialSparesThoseThatStillUseIt`.

**Cost.** Up to 6 s without `--yes`. An only manager cannot be revoked by name: renew it, and revoke the old number. With no terminal a writer is still only warned of, as by name.
