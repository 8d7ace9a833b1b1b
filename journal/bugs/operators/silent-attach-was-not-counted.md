# `rollback` and `delete` went ahead beside a sleeping `attach`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A workstation had a volume open through `attach`, had not written, and slept for 2 s. Both commands went ahead, and its client got `EIO` when it woke.

**Cause.** Only gateways know of such a client, and they forgot an `attach` after five missed heartbeats. Silence counted as "closed".

**Fix.** Each call of an `attach` carries a count that is odd while a client has the volume open. A gateway keeps each credential's last word for 7 days.
From level 7 the leader asks all gateways, and takes the highest count of the credential's latest process, since the goodbye may have gone to another gateway.
`volume release` makes them forget, also if nobody owns the volume. `rename`, `use-aside` and `set --shared` share the check.

**Test.** `TestAVolumeStaysOpenThroughAnAttachThatFallsSilent`. Two tests of `use-aside` had used the bug to get past the check, and now take an operator's word first.

**Cost.** A workstation that dies with the volume open keeps it open until it attaches again, or until `volume release`.

**Not chosen.** Remembering every `attach` until it says that it stops would let one that was killed while idle block these commands. Listing readers in the log would cost an entry for each connection.

**What remains.** A gateway that restarts forgets (`TestASilentAttachOutlastsItsGateways`). There were [three more ways](sleeping-attach-was-forgotten-again.md).
A silent reader of a snapshot is not counted, or a killed backup would block the volume.
