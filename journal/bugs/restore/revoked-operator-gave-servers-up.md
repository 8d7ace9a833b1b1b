# A revoked operator gave up the servers that knew of it

**Found by** a developer (a model), as the remainder of [an earlier fix](revoked-operator-before-the-first-server.md).

**How it showed.** An operator was revoked after the backup, while servers of two racks were down. Those alone reported in the restore, and that operator ran `finish-restore --gone` for the rest.

**Cause.** The managers see the same backup and disks as if nobody had been revoked. So no check of the operator's credential can part the two.

**A wrong guess.** That was taken to mean that refusing one must refuse both. It only means that the proof must be something else.

**Fix.** `--gone` takes a signature by the authority's key, over those servers and a challenge that the leader draws as its process starts. The command signs by itself if its folder has `ca.pem`. Nothing is stored, so it needs no level.
The leader's own key does too, or a lost `ca.pem` and one dead server would put all the data out of reach. Whoever restores has the managers' machines anyway.

**What was chosen against.**

- Asking only while some server is silent. One that reports an empty disk says no more of revocations, and its right disk may only be unmounted.
- A credential issued after the restore. Its date comes from a clock, and a mark in it needs the same key and one step more.
- Heeding a given-up server when it returns. The loss would have been accepted by then, and a machine that was thrown away could revoke anybody.

**Test.** `sim` `TestARevokedOperatorCannotGiveUpTheServersThatKnowOfIt`, and on real processes `TestGivingServersUpInARestoreTakesAKeyThatNoOperatorHas`. Both failed before. `TestConsentIsForSomeServersAndFollowsTheLeader` tries wrong keys and a change of leader.

**Cost.** An admin with neither key cannot give servers up, nor can the command of c42e6f0d. Callers of the API must sign.

**What it does not do.** A revocation that only the given-up servers had is lost with their writes, and must be repeated. So is one that only servers added since the backup had, if no other names them and they are not started. Nothing shuts out somebody who has kept `ca.pem`.
