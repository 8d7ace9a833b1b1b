# `credential revoke` cut off a writer without asking

**Found by** an independent tester (a model), on real processes.

**How it showed.** Revoking a workstation's name ended its mounted volume with no question. `volume release` and `volume access` ask before they do the same, and the manual says that a command which can lose data does.
A revocation cannot be undone, so a mistyped name cost another workstation its unwritten data.

**Cause.** The command looked only for nodes among the names.

**Fix.** It names the volumes that those names own or share, and on a terminal it asks first.

**What was chosen against.** Without a terminal it warns and goes ahead, and the manual now makes that exception. To demand `--yes` would make a script that follows the manual fail exactly when the credential is in use,
and leave its holder in. A serial number or a file brings no question: the holder may go on with a renewed certificate, and that is the routine end of a renewal.

**Test.** `TestRevokingAWriterAsksAPersonAndStopsNoScript` fails without the question.

**Cost.** The command lists the volumes first, and goes on if that fails.
