# `rollback` and `delete` went ahead beside a sleeping `attach`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A workstation had a volume open through `attach`, had not written, and slept for 2 s. Both commands went ahead, and its client got `EIO` when it woke.

**Cause.** Only gateways know of such a client, and they forgot an `attach` after five missed heartbeats. Silence counted as "closed".

**Fix.** Each call of an `attach` carries a count that is odd while a client has the volume open. A gateway keeps each credential's last word for 7 days.
From level 7 the leader asks all gateways, and takes the highest count of the credential's latest process, since the goodbye may have gone to another gateway.
`volume release` makes them forget, also if nobody owns the volume. `rename`, `use-aside` and `set --shared` share the check.

**Test.** `TestAVolumeStaysOpenThroughAnAttachThatFallsSilent`. Two tests of `use-aside` had used the bug to get past the check, and now take an operator's word first.

**Cost.** A workstation that dies with the volume open keeps it open until it attaches again, or until `volume release`.

**Not chosen.** Remembering every `attach` until it says that it stops would let one that was killed while idle block these commands.

**Gateways that restart** forgot (`TestASilentAttachOutlastsItsGateways`). So from level 7 they pass each change on to the log, in batches that no client waits for. That costs an entry when an `attach` opens a volume, closes it or stops.
The log's word does not expire. A restore drops it, since no `attach` would say again that it has closed. The roster would not have done: it keeps a killed `attach`'s clients after that has started again (`TestAnAttachThatHasEndedKeepsNothingOpenOnceTheGatewaysRestart`).

There were [three more ways](sleeping-attach-was-forgotten-again.md).

**What remains.** A silent reader of a snapshot is not counted, or a killed backup would block the volume (`TestASilentReaderOfASnapshotKeepsItsVolumeOpen`).
