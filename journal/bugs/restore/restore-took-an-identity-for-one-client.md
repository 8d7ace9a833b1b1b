# After a restore, one client's write cleared its whole identity

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client's cache was current as the managers were restored. Another program with the last writer's identity wrote, which should have outdated it. It returned and overwrote that write.
There were four forms: a saved guest and a tool on one socket, an idle client of `attach`'s port and a process on its socket, a saved guest and a tool with its tag, and a frozen run of a guest and its next run.

**Cause.** The roster tells the clients of one identity apart. A restore knew only identities, and the first write cleared all of one.

**Fix.** A volume's description has the roster's own entries for its guests, and a restore puts them back. A guest becomes the owner as it opens, so the description is saved for each.
Plain clients cannot be listed like that. They stay in doubt, unless the first writer is one that the roster would take for their return.
Where no description lists the guests, as for a name whose volume was destroyed, a guest's write clears only its own start.

**Test.** `placement` `TestAWriteAfterARestoreOutdatesTheOtherClientsOfItsIdentity` and `TestAWriteAfterARestoreOutdatesTheGuestsOfADestroyedNamesake`. `TestAGuestReconnectsAndStartsAgainAfterARestore` guards plain use. The tester's script passes in all four forms.

**Cost.** After a restore, a tool needs `volume readmit` once a guest with its tag and a start has written. So does a client with a certificate and no tag, once that certificate's socket has. Its guest needed that after a second restore too, which was [fixed later](second-restore-shut-out-a-guest.md).
On a volume that is made under a name from before the restore, so does the first guest's second start. The catalog has about 100 bytes more for each listed guest. Speed was not measured.

**Its limit.** A guest that opened so late that no server saved it, and that wrote nothing, is unknown. That is the README's known issue of a change that no server could save.
