# An iSCSI session's first write landed after the next login

**Found by** two independent testers (models), in two forms.

**How it showed.** An initiator gave up a session whose first write was under way, logged in again, and read the old data. The write then landed, and its dead session owned the volume.
In one form the network held the write. In the other, the session had answered a ping, and a cut then held its gateway's claim.

**Cause.** A login settled only the owner, and a session that has not written is none. Its claim yielded only to a later connection that was still open, and not even to that once a ping had been answered, however long before.

**Fix.** From level 7 a login has all its initiator's open sessions pinged. Those that are silent are listed as lost, and can then neither claim the volume nor get a new generation (`placement/sessions.go`). One that was alive after all is hung up on, and logs in again.

The testers suggested treating such a claim as contested, and dating each proof. Neither was built: any proof can be followed by a cut, and a session that is already listed as lost is not asked again by the next login. A final end needs no dates.

NBD has no login that promises this. There a write that was given up takes effect once or never, and not on top of its client's later one, as before.
On a shared volume, that allows a write which got `EIO` to land on another client's later one. We could not make it happen by cutting its gateway off in the simulation, with a deadline of 15 s or of 3 s, and changed nothing (`TestAWriteThatFailedBehindACutIsNotSentOnceThatHeals`).

Another tester (a model) then found that c42e6f0d's `attach` does not hang up on an owner that is ended by a wrong guess, and leaves its disk write-protected.
So a session behind an `attach` that is still the owner may go on after a ping, as before (`TestAnOwnersSessionBehindAnAttachGoesOnAfterAWrongGuess`). That `attach` also pings no session that has yet to write, so the fix needs a new one.

**Tests.** `TestAFirstWriteThatTheNetworkHeldNeverLandsAfterTheNextLogin`, `TestAFirstWriteThatWasProvenBeforeACutNeverLandsAfterTheNextLogin`, and both testers' scripts.

**Cost.** A login waits up to 2 s for a silent session that had only read, as it did for one that had written.
