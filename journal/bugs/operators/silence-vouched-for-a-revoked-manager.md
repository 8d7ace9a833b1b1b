# The others' silence vouched for a revoked manager

**Found by** a developer (a model), as the remainder of [an earlier fix](commands-believed-a-revoked-manager.md).

**How it showed.** Of three stand-ins for managers, one agreed to everything, and two hung, were down or had no leader. A revocation succeeded.

**Cause.** The wait for an accuser ended after a second, and the manager then passed.

**Fix.** The call is still sent after that second. But an answer counts as the leader's only once half of those listed have vouched, with no time-out but the command's own.
To vouch is to give a leader's list of revocations: a stale one may have missed the news. They count by the name in their credentials, so a liar gains nothing by taking another's address.
Fewer than half do if they outnumber those that could object, which a manager that waits to be added, or is another cluster's, cannot.

Judging the answer, and not the connection, leaves alone all that works without a quorum. `status` and the lists show an answer that lacks the word as stale. `managers release` needs none.
In a restore nobody can list revocations yet, so saying so vouches, but only for the bare `status` and the challenge.

**What was chosen against.** A strict majority. With two listed, "m2 has replaced m1, which is stopped" and "m2 is revoked, and m1 is silent" give a client the same bytes. The first is the manual's way to replace an only manager, whose last step is a command.

**Test.** `TestTheOthersSilenceVouchesForNoManager`, whose seven cases all failed before. `TestEnoughManagersVouchThoughSomeCannot`, `TestALoneManagerIsShownAsStaleAndCanBeReleased` and `TestARestoresStatusIsNotStale` guard against refusing too much.

**Cost.** Two more questions to each manager, once in a command. An operator who reaches one of three managers can no longer command through it without listing it alone: that too looks just like a liar. The same goes for a file in which most of those listed were removed.

**What remains.** Liars that are half of those listed say just what honest managers would while the rest are down (`TestRevokedManagersThatAreHalfOfThoseListedAreNotBelieved`, expected to fail). To refuse both would let one dead manager stop every command.
A lone liar can still refuse, accuse, give stale answers and feign a release. A running `causeway web` does not ask again for a manager that was vouched for, though it heeds an accuser at each new connection.
