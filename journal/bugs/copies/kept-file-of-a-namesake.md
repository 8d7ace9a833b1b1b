# A trashed volume's `kept-*` file looked like its namesake's

An independent tester (a model) found it by reading the server.

**How it showed.** A volume with a kept file is deleted, and another is made with its name. An operator who follows the runbook would write the old volume's bytes into the new one. The file itself was not at risk.

**Cause.** The volume's ID was only in the name's hexadecimal end.

**Fix.** The name has the ID as `volume list --trash` prints it, and the runbook says to look there. Nothing stops a `dd` to the wrong volume.

**Test.** `sim` `TestAKeptFileOfATrashedVolumeStaysAndIsToldFromItsNamesakes`.

**Cost.** None.
