# Bugs that met operators

- **Nothing was read as everything.** An [empty list](empty-lists-let-everybody-in.md), an [empty flag](empty-volume-flag.md) or a [missing switch](api-took-a-missing-switch-for-off.md) chose the widest or most harmful meaning.
- **A guard was in the command line alone,** so [the API went round it](api-removed-a-witness-unasked.md).
- **Success was reported too soon,** or [for nothing](revocations-that-revoked-nothing.md). A silent node was taken to [have no clients](silent-gateway-called-drained.md).
- **A repeat acted again** after [a refusal](repeat-acted-after-a-refusal.md), or after [its key was forgotten](repeat-acted-after-many-commands.md).
- **A node that was behind answered** with an [old size](old-size-from-a-gateway-that-was-behind.md), or for a [revoked operator](revoked-operator-at-a-follower.md).
- **Running was taken for healthy.** [Managers with hung disks](hung-managers-looked-healthy.md) passed their checks.
- **A check excused too much.** See [the outside check](outside-excused-too-much.md), and [tests that had been weakened](weakened-tests.md).

## Entries

<!-- generated: titles -->
- [A deputy was removed unasked](a-deputy-was-removed-unasked.md)
- [A detour hid a renewed certificate from the leader](a-detour-hid-a-renewal.md)
- [A drain still locked an initiator out of a shared volume](a-drain-locked-a-shared-writer-out.md)
- [A drain waited for an attach's races](a-drain-waited-for-an-attachs-races.md)
- [A hiccup failed a flattening](a-hiccup-failed-a-flattening.md)
- [A loss was offered during a relief](a-loss-was-offered-during-a-relief.md)
- [A manager that had missed a revocation asked nobody](a-manager-asked-nobody-about-an-operator.md)
- [A mistyped serial number passed with `--yes`, and through the API](a-mistyped-serial-passed-with-yes.md)
- [A new leader lost the warning that a reader could now write](a-new-leader-lost-the-warning-about-a-reader.md)
- [A change of rack put too much in one rack](a-new-rack-took-too-much.md)
- [A node that had missed the replacement of every manager never found the new ones](a-node-never-found-the-new-managers.md)
- [A test of the page assumed an order](a-page-test-assumed-an-order.md)
- [A pause passed for a reboot](a-pause-passed-for-a-reboot.md)
- [A plain power cut was called a loss](a-plain-power-cut-was-called-a-loss.md)
- [A renewed node counted by its old certificate](a-renewed-node-counted-by-its-old-certificate.md)
- [A replaced disk said that its successor could be unmounted](a-replaced-disk-spoke-for-its-successor.md)
- [Before `upgrade finish`, a restart still ended the wait of `maintenance on`](a-restart-ended-maintenances-wait-at-level-6.md)
- [A gateway's restart ended the wait of `maintenance on`](a-restart-ended-maintenances-wait.md)
- [A rolling restart stopped idle units](a-rolling-restart-stopped-idle-units.md)
- [A deputy that kept running gave no relief after the managers restarted](a-running-deputy-gave-no-relief.md)
- [A running server stayed lost, and a needless loss was advised](a-running-server-stayed-lost.md)
- [A scenario looked for words that the product no longer says](a-scenario-looked-for-old-words.md)
- [A second accepted loss, on a disk that was put back, took whole snapshots](a-second-loss-on-an-old-disk-took-snapshots.md)
- [A second reboot in one maintenance was not waited for](a-second-reboot-was-not-waited-for.md)
- [A shard moved to a server in maintenance](a-shard-moved-to-a-server-in-maintenance.md)
- [`status` offered a spare on an old disk over a copy with more](a-spare-on-an-old-disk-was-offered.md)
- [A stopping gateway waited for ever for writes that it held](a-stopping-gateway-waited-for-held-writes.md)
- [A wait for a deaf deputy was said to end by itself](a-wait-for-a-deaf-deputy-was-said-to-end.md)
- [A manager that waited to be added answered for the cluster](a-waiting-manager-answered-for-the-cluster.md)
- [Adding a lock to a schedule destroyed a snapshot](added-lock-destroyed-a-snapshot.md)
- [Advice was never followed to its end](advice-was-never-followed-to-its-end.md)
- [Alert timers restarted with the leader](alert-timers-restarted.md)
- [An old declaration stopped a unit](an-old-declaration-stopped-a-unit.md)
- [An old release was told to empty its disk](an-old-release-was-told-to-empty-its-disk.md)
- [A replica's answers left during its panic](answers-during-a-panic.md)
- [The API removed a last witness unasked](api-removed-a-witness-unasked.md)
- [The API revoked the credential in use](api-revoked-the-credential-in-use.md)
- [The API took a switch that was left out for "off"](api-took-a-missing-switch-for-off.md)
- [An approval waited in a hung log, and made a dead server the only copy](approval-waited-in-a-hung-log.md)
- [`archive create` took the oldest snapshot](archive-took-the-oldest-snapshot.md)
- [Three commands destroyed archives unannounced, and a fourth did not ask](archives-were-destroyed-unannounced.md)
- [`attach` went on sending its data to a revoked gateway](attach-used-a-revoked-gateway.md)
- [An attach went on using a revoked gateway whose spare was revoked too](attach-used-two-revoked-gateways.md)
- [Requests through `attach` were in no metric](attach-was-in-no-metric.md)
- [One unreadable sector kept a manager from starting](bad-sector-stopped-a-manager.md)
- [`discard-aside` took risks that had changed](changed-risks-were-taken.md)
- [A changed schedule left a volume with no snapshot](changed-schedule-took-no-snapshot.md)
- [A rename, rollback or `use-aside` succeeded before it held](changes-to-a-volume-succeeded-before-they-held.md)
- [`lab chaos` failed P4 on busy cores](chaos-failed-on-its-own-backlog.md)
- [The check from outside blamed an old owner's last write during a release](check-blamed-a-last-write-during-a-release.md)
- [`server --check` passed settings that the start refused](check-passed-a-refused-start.md)
- [The check from outside ran out of moments, and blamed a release](check-ran-out-of-moments.md)
- [A clone made after a loss is shown as well](clone-made-after-a-loss-looks-well.md)
- [A clone was called healthy while its data was on one copy](clone-was-healthy-on-one-copy.md)
- [A clone was rolled back onto a lost parent](clone-was-rolled-back-onto-a-lost-parent.md)
- [A new volume was open to every admitted client](closed-by-default.md)
- [A process died when its log's reader went away](closed-log-kills-the-process.md)
- [Commands acted on stale answers](commands-acted-on-stale-answers.md)
- [Commands believed a revoked manager](commands-believed-a-revoked-manager.md)
- [Commands succeeded before their effect held](commands-succeeded-before-they-held.md)
- [Connections outlasted their certificates](connections-outlasted-their-certificates.md)
- [`volume create` did not wait for a gateway behind a narrow port](creation-did-not-wait-for-a-narrow-gateway.md)
- [Declaring a running server lost stopped a unit](declaring-a-running-server-stopped-a-unit.md)
- [A deleted volume gave `EPERM`](deleted-volume-error.md)
- [An unforced deletion went ahead while a gateway was down](deletion-under-a-silent-gateway.md)
- [A draining gateway refused an attach that reached no other](drain-refuses-a-cut-off-attach.md)
- [A gateway was called drained during a handshake](drained-during-a-handshake.md)
- [An early `disk-lost` erased the only right copy](early-disk-lost-erased-the-right-copy.md)
- [An empty list let everybody in](empty-lists-let-everybody-in.md)
- [Managers on empty disks let a second cluster answer](empty-managers-let-a-second-cluster-answer.md)
- [`--volume ""` meant every volume](empty-volume-flag.md)
- [A failed `managers add` held up the next restart](failed-manager-add.md)
- [Failing clones, full volumes and dead or blamed servers were shown as well](failing-things-looked-well.md)
- [A server that was cloned together with a gateway served beside its original](gateway-was-cloned-with-its-server.md)
- [A gateway that restarted was no witness for a volume in the trash](gateway-was-no-witness-for-the-trash.md)
- [Locks guessed what a copy holds](guards-guessed-what-a-copy-holds.md)
- [A crash left `kept-*.tmp` for good](half-written-kept-files.md)
- [A move's target stopped a sound unit while the managers' disks hung](hung-log-passed-for-a-leader.md)
- [Managers that could decide nothing looked healthy](hung-managers-looked-healthy.md)
- [An incident puts other dead nodes in a lost rack](incident-puts-other-nodes-in-a-rack.md)
- [Incidents left out moves, and did not say what they had missed](incidents-claimed-too-much.md)
- [A key that a group could read was accepted](key-open-to-a-group.md)
- [A key that was used again with other arguments ran both commands](key-used-with-other-arguments.md)
- [An attach found its only gateway after the deadline](last-gateway-of-many.md)
- [The log lacked denied commands, and a long one's volume](log-lacked-denied-and-long-commands.md)
- [A volume with a long name could not become a device](long-names-could-not-connect.md)
- [An invalid call put 30 MiB into the managers' log](long-number-filled-the-log.md)
- [`accept-loss` and `disk-lost` could not be run for a large volume](loss-commands-for-a-large-volume.md)
- [`maintenance on` believed silent gateways, and overlooked the managers](maintenance-believed-silent-gateways.md)
- [`maintenance on` called a reboot safe that gave errors](maintenance-called-a-reboot-safe.md)
- [`maintenance off` succeeded before the reboot began](maintenance-ended-before-the-reboot.md)
- [`maintenance off` ended while its server still counted as down](maintenance-ended-under-a-verdict.md)
- [`maintenance off` returned while the server was down](maintenance-ended-with-the-server-down.md)
- [A manager panicked on an entry that it could not decode](manager-panics-on-a-later-format.md)
- [Managers from before the first key were not found out](managers-from-before-the-first-key.md)
- [A new manager was recorded at a mistyped address](mistyped-address-of-a-new-manager.md)
- [A mistyped serial number was reported as revoked](mistyped-serial-was-revoked.md)
- [CHAP secrets from an earlier cluster outlasted a revocation](name-revoked-at-the-same-epoch.md)
- [Nodes whose links work wait for the managers](no-path-to-the-managers.md)
- [A restore refused a credential that was newer than its backup](old-list-refused-a-newer-credential.md)
- [An old roster elected a stale log](old-roster-elected-a-stale-log.md)
- [An owner's attach gave an old size after a release](old-size-after-a-release.md)
- [A gateway that was behind described an export wrongly](old-size-from-a-gateway-that-was-behind.md)
- [`trash-for=1M` was one minute, and nothing said so](one-m-was-a-minute.md)
- [One machine with two addresses counted as two racks](one-machine-in-two-racks.md)
- [One server's credential could stop the cluster](one-server-could-stop-the-cluster.md)
- [The outside check excused too much](outside-excused-too-much.md)
- [A node listened on loopback, and `status` blamed a switch](own-name-on-loopback.md)
- [Pages of the manual that disagreed](pages-that-disagreed.md)
- [An HTTP handler's panic was logged only for debugging](panic-in-an-http-handler.md)
- [A parent's lost client makes its clones unknown](parents-lost-client-makes-clones-unknown.md)
- [A spent quota gave EIO](quotas.md)
- [`recover` left units on one copy for good](recover-left-units-on-one-copy-for-good.md)
- [`recover` said nothing of archives](recover-said-nothing-of-archives.md)
- [`recover` saw no doubt in an old disk](recover-saw-no-doubt-in-an-old-disk.md)
- [`attach` took an outdated refusal as final](refusal-from-a-gateway-that-was-behind.md)
- [Refused commands stayed in every snapshot](refused-commands-grew-the-log.md)
- [A revoked or removed server passed its health check](refused-server-was-healthy.md)
- [A release of managers that brought no leader acted again](release-with-no-leader-was-not-noted.md)
- [A removed gateway stayed healthy, and served the wrong volume](removed-gateway-served-on.md)
- [Removing one bay acted on its whole machine](removing-a-bay.md)
- [Removing an awaited gateway asked nothing](removing-a-gateway-asked-nothing.md)
- [Revoking a renewed attach's old serial gave an error](renewal-during-an-outage.md)
- [A repeated key acted after a 404](repeat-acted-after-a-404.md)
- [A repeated key acted after a refusal](repeat-acted-after-a-refusal.md)
- [A repeated key acted after 4,096 other commands](repeat-acted-after-many-commands.md)
- [The repeat of a call that had succeeded was refused](repeat-refused-by-an-early-check.md)
- [A repeated idempotency key acted again](repeated-key-acted-again.md)
- [A repeated revocation had another mark](repeated-revocation-had-another-mark.md)
- [Replacing managers looked like an outage](replacing-managers-looked-like-an-outage.md)
- [Replacing the only manager stranded the nodes](replacing-the-only-manager-stranded-the-nodes.md)
- [A returning gateway's errors went into a second incident](returning-gateway-split-its-incident.md)
- [A process with a reused ID could join the kernel's writer](reused-process-ids.md)
- [Two kinds of revocation revoked nothing](revocations-that-revoked-nothing.md)
- [Commands and `attach` forgot what they had heard to be revoked](revocations-were-forgotten-between-runs.md)
- [`credential revoke` cut off a writer without asking](revoke-cut-off-a-writer-unasked.md)
- [Revoking a name missed a credential from an earlier cluster](revoked-name-from-an-earlier-cluster.md)
- [A revoked operator gave commands through a manager that was behind](revoked-operator-at-a-follower.md)
- [Revoking a serial number cut off a writer, or the quorum, unasked](revoking-a-serial-cut-off-unasked.md)
- [A running command outlasted its operator's revocation](running-command-outlasted-its-revocation.md)
- [A second, empty cluster answered operators' commands](second-cluster-answered-operators.md)
- [A second accepted loss took snapshots that were whole](second-loss-took-whole-snapshots.md)
- [A unit counted as served between two faults](served-between-two-faults.md)
- [A server that moved to another rack's machine counted as a second rack](server-moved-to-another-racks-machine.md)
- [A server that ran but could not join still counted as a copy](server-that-cannot-join.md)
- [A server with a manager's name took that manager out](server-with-a-managers-name.md)
- [A reader that was shut out went on reading an archive](shut-out-reader-read-an-archive.md)
- [The others' silence vouched for a revoked manager](silence-vouched-for-a-revoked-manager.md)
- [`rollback` and `delete` went ahead beside a sleeping `attach`](silent-attach-was-not-counted.md)
- [A silent gateway was called drained](silent-gateway-called-drained.md)
- [Restarted copies gave a silent gateway 2 s, and then served old data](silent-gateway-was-given-two-seconds.md)
- [A sleeping `attach` was forgotten in three more ways](sleeping-attach-was-forgotten-again.md)
- [Snapshot commands refused the name of an export](snapshot-commands-refused-an-export.md)
- [A stalled log stopped failover](stalled-log-stops-failover.md)
- [A starting `attach` believed a revoked gateway](starting-attach-believed-a-revoked-gateway.md)
- [`status` advised a loss that a deputy would prevent](status-advised-a-loss-that-a-deputy-would-prevent.md)
- [`status` worded all copies that were set aside alike](status-had-no-way-back.md)
- [`status` offered to undo older acceptances as the way back](status-offered-to-undo-older-acceptances.md)
- [Tests that assumed no hiccup](tests-that-assumed-no-hiccup.md)
- [The page and the incidents knew no deputy and no archive](the-page-knew-no-deputy-and-no-archive.md)
- [A serial shown as a name, two dates for one rebuild, and needless advice to revoke](three-misleading-messages.md)
- [A crawling resync had a second left](time-left-of-a-crawling-resync.md)
- [The trash made gateways forget their receipts](trash-made-gateways-forget.md)
- [A second gateway of one name hid the first one's clients](two-gateways-of-one-name.md)
- [Two restarted managers elected nobody](two-restarted-managers-elected-nobody.md)
- [Two revoked managers vouched for each other](two-revoked-managers-vouched-for-each-other.md)
- [Two ways past the guard that keeps a reader from becoming a writer](two-ways-past-the-guard-on-readers.md)
- [An unwritten unit looked like a replaced disk](unwritten-unit-looked-like-another-disk.md)
- [An upgrade during a drain stopped it](upgrade-during-a-drain.md)
- [An upgrade accepted a command that the old release had refused](upgrade-replays-a-refused-command.md)
- [`--volume` also took a namesake in the trash](volume-flag-took-a-trashed-namesake.md)
- [`status` offers a way back to an emptied disk](way-back-to-an-emptied-disk.md)
- [Tests that had been weakened after they failed](weakened-tests.md)
- [`causeway web` ignored renewals](web-page-ignored-renewals.md)
- [`causeway web` waited for its output](web-waited-for-its-output.md)
- [A wrong `dir` deleted other people's files](wrong-dir-deleted-other-files.md)
<!-- end -->
