# The runbook discarded copies that nobody had compared

**Found by** an independent tester (a model), who followed the runbook in a lab.

**How it showed.** A server returned with the only copies of two volumes' last writes, after their loss had been accepted. The operator compared one volume. The last step, `discard-aside` "on the servers that `status` names", destroyed the other's copies. After a lost rack it also took other servers' copies of the same volume.

**Cause.** Six steps were about one server and one volume, and the last had no scope. The cluster did not know which copies had been looked at, so its question read the same for both.

**Fix.** The recipe goes through every server first, and discards with `--volume`. From level 7 the log marks a copy that was current when a loss was accepted. `status` and the question of `discard-aside` name those, until `use-aside` has served them.

**Not chosen.** Refusing a discard that spans several volumes would not have helped: by then the server has only the other volume's copies set aside. Refusing every marked copy would break scripts that accept a loss and then discard. So `discard-aside SERVER --yes` still destroys all that it lists.

**Test.** `TestCopiesThatWereNeverComparedAreToldFromThoseThatWere`.

**Cost.** One flag in a unit's record. Copies that were set aside before level 7 lack it.
