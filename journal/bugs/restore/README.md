# Bugs about restores

A restore rebuilds the log from a backup and the servers' catalogs. Each of those is partial, and of a different age.

- **Absence was taken for a fact.** A record that was missing was read as ["delete it"](deleting-by-absence.md), or a unit that nobody knew as [zeros](destroyed-volume-returned-as-zeros.md). Permission to delete must be explicit.
- **A field was left behind.** Owners, bars, access lists, drains and revocations each had to be carried over, and [each was lost](second-restore-lost-fields.md) at some time. New state in the log needs its answer for a restore.
- **A change was answered before it was saved** where a restore looks ([just before a crash](change-just-before-a-crash.md)).
- **Histories were merged.** A higher epoch does not mean a descendant once the log has forked. Inferring ancestry from epochs [believed the wrong history](restore-believed-the-wrong-history.md), and [mixed two sides](advice-mixed-two-sides-of-a-volume.md) of one volume. This was the longest chain of fixes that each needed another.
- **The second restore differed from the first.** Its input includes what the first one decided, and [disks that the first did not see](right-disk-erased-after-a-restore.md).
- **The advice was wrong.** Operators run what `status` prints, so [bad advice](restore-advised-deleting-a-live-volume.md) loses data as surely as bad code.

## Entries

<!-- generated: titles -->
- [A dead restore of a volume shut out the next](a-dead-restore-shut-out-the-next.md)
- [A manager with another history retired gateways](a-manager-with-another-history-retired-gateways.md)
- [After opposite restores, a read counted as a write](a-read-counted-as-a-sides-write.md)
- [A restore doubted what the disks showed](a-restore-doubted-what-every-disk-showed.md)
- [A restore forgets the removed managers](a-restore-forgets-removed-managers.md)
- [A restore ignored a deputy's log](a-restore-ignored-a-deputys-log.md)
- [A restore ignored the logs of units that were newer than its backup](a-restore-ignored-the-logs-of-new-units.md)
- [A restore without a unit's primary deleted its deputy's log](a-restore-without-the-primary-deleted-its-log.md)
- [After opposite restores, `status` offered a mix of the two sides](advice-mixed-two-sides-of-a-volume.md)
- [Advice that named the wrong cause](advice-named-the-wrong-cause.md)
- [The manual's way to the other side ended on a stale copy](advice-on-the-other-side-ended-on-a-stale-copy.md)
- [After opposite restores, `status` preferred a side that wrote nothing](advice-preferred-a-side-that-wrote-nothing.md)
- [The backup of an empty manager was restored](backup-of-an-empty-manager.md)
- [A restore lost a change made just before a crash](change-just-before-a-crash.md)
- [A restore undid what was done to a volume while its servers were down](change-while-a-volumes-servers-were-down.md)
- [A command succeeded though only one rack had saved it](command-that-one-rack-saved.md)
- [A server that ran through a restore erased its disk](cut-off-server-erased-after-a-restore.md)
- [A server that had missed an accepted loss deleted its damaged files](damaged-files-went-after-a-missed-loss.md)
- [After a restore, a server deleted the damaged files that had an only copy](damaged-files-went-after-a-restore.md)
- [A server deleted whatever a delta left out](deleting-by-absence.md)
- [A volume that was destroyed just before a crash returned as zeros](destroyed-just-before-a-crash.md)
- [A second restore served a destroyed volume as zeros](destroyed-volume-returned-as-zeros.md)
- [A restore revived a volume whose servers were down at its deletion](destroyed-while-its-servers-were-down.md)
- [The drains of two histories emptied a rack](drains-of-two-histories-added-up.md)
- [A restore kept the earlier of two histories' settings](earlier-setting-outlived-the-later.md)
- [A server of the chosen side was offered though it had come back empty](emptied-server-of-a-side-was-still-offered.md)
- [A unit that the rival side had emptied did not wait](emptied-unit-of-a-rival-did-not-wait.md)
- [Every later restore closed a partly rolled-back volume again](every-restore-closed-a-rolled-back-volume.md)
- [Every unit gave `EIO` after a restore in a drain](every-unit-waited-after-a-drain.md)
- [An attach's first write to a shared volume after a restore got EIO](first-write-to-a-shared-volume-after-a-restore.md)
- [A fork was dated too late if the managers had restarted since](fork-was-dated-too-late.md)
- [A held watch hid a rewound log](held-watch-hid-a-rewound-log.md)
- [An incomplete copy passed for a whole one, and lost blocks read as zeros](incomplete-copy-passed-for-whole.md)
- [A restore with `--gone` served a stale copy that nothing marked as stale](lone-copy-served-after-a-restore.md)
- [With the catalogs lost, a client wrote to an earlier volume of its name](lost-catalogs-gave-a-name-back.md)
- [A manager with another log was listed as a follower](manager-with-another-log-passed-for-a-follower.md)
- [Managers that forgot the end of a move let the old copies serve](managers-forgot-the-end-of-a-move.md)
- [A volume's new backups passed for the oldest](new-backups-passed-for-the-oldest.md)
- [`release --no-bar` did nothing on a restored shared volume](no-bar-did-nothing-on-a-restored-shared-volume.md)
- [After a restore, `release --no-bar` did nothing on an unwritten volume](no-bar-missed-an-unwritten-volume.md)
- [An incomplete copy from before the upgrade read as zeros after a restore](old-incomplete-copy-had-no-mark.md)
- [Managers that forgot an old release's move let the old copies serve](old-releases-learners-were-not-awaited.md)
- [A restore merged one history's changes with each other](one-historys-changes-were-rivals.md)
- [After two opposite restores, a third believed only the side with the higher epochs](one-side-destroyed-what-the-other-used.md)
- [After opposite restores, two fixes still left mixes in the advice](one-side-is-recorded-for-each-volume.md)
- [A restore forgot which clients were outdated](outdated-after-a-restore.md)
- [An owner behind attach was refused after a restore](owner-behind-attach-is-refused-after-a-restore.md)
- [The trash destroyed a parent that a clone had got back](parent-expired-in-the-trash.md)
- [The planner died unseen after a restore](planner-died-after-a-restore.md)
- [Raising the level would have skipped a migration](raising-the-level-skipped-a-migration.md)
- [The recorded side offered a disk that was put back](recorded-side-offered-a-disk-that-was-put-back.md)
- [The recorded side offered its stale copy](recorded-side-offered-its-stale-copy.md)
- [A recovered clone could never read its parent again](recovered-clone-lost-its-parent.md)
- [A recovered snapshot counted later units as lost](recovered-snapshot-was-too-large.md)
- [A release after a restore forgot an outdated run](release-after-a-restore-forgot-an-outdated-run.md)
- [A release missed the sharers that a restore had forgotten](release-missed-sharers-after-a-restore.md)
- [A removed server was told to restore again](removed-server-was-told-to-restore-again.md)
- [A repeat after a restore described no volume](repeat-after-a-restore-described-no-volume.md)
- [A repeated call after a restore killed the leader](repeat-after-a-restore-killed-the-leader.md)
- [A repeat during a restore was refused for good](repeat-during-a-restore-was-refused-for-good.md)
- [A repeat during a restore was told that nothing had changed](repeat-during-a-restore-was-told-nothing-changed.md)
- [A repeat succeeded though a restore had lost its change](repeat-succeeded-though-a-restore-lost-it.md)
- [A replaced copy vouched for a stale one in a restore](replaced-copy-vouched-in-a-restore.md)
- [A restore advised deleting the live volume](restore-advised-deleting-a-live-volume.md)
- [A restore believed a copy whose server had been away](restore-believed-an-absent-copy.md)
- [A restore believed the history of managers that had been put back](restore-believed-the-wrong-history.md)
- [A restore cleared a last writer that was outdated](restore-cleared-an-outdated-last-writer.md)
- [A second restore called a live volume deleted](restore-condemned-a-live-volume.md)
- [A restore without a unit's catalogs called a whole snapshot lost](restore-dated-a-loss-too-late.md)
- [A restore served old data, though it had seen the newer disk](restore-did-not-weigh-a-head-that-it-saw.md)
- [A restore doubted units whose moves had not begun](restore-doubted-a-move-that-had-not-begun.md)
- [A restore dropped one of two diverged copies in one rack](restore-dropped-a-diverged-copy.md)
- [A restore forgot an owner from its last moment](restore-forgot-a-new-owner.md)
- [A restore forgot the processes of a socket whose attach had stopped](restore-forgot-a-sockets-processes.md)
- [A restore forgot maintenance, paused moves and a lost server's kept files](restore-forgot-maintenance.md)
- [A restore forgot which managers had been removed](restore-forgot-removed-managers.md)
- [A restore forgot snapshots' readers](restore-forgot-snapshots-readers.md)
- [A restore forgot the source of missing blocks, and cooldowns](restore-forgot-sources-and-cooldowns.md)
- [A restore forgot which copies had not been compared](restore-forgot-uncompared-copies.md)
- [A restore grew a volume with an incomplete unit](restore-grew-a-volume.md)
- [A backup was restored into a manager that its settings did not list](restore-into-an-unlisted-manager.md)
- [A restore left a volume to a client that had moved](restore-left-a-volume-to-a-moved-client.md)
- [A restore let a guest's old run into a shared volume](restore-let-an-old-run-into-a-shared-volume.md)
- [A restore let outdated clients into a shared volume](restore-let-outdated-clients-into-a-shared-volume.md)
- [`finish-restore --gone` did not say that it made an archive unreadable](restore-named-no-unreadable-archive.md)
- [With one rotten catalog, a restore overwrote a copy that was set aside](restore-overwrote-a-copy-that-was-set-aside.md)
- [A restore refused writers for nothing](restore-refused-writers-for-nothing.md)
- [A restore revived the failure of a disk that had been replaced](restore-revived-a-disks-failure.md)
- [A restore revived drains and removed nodes](restore-revived-drains-and-removed-nodes.md)
- [A restore shut out a guest because its tool was outdated](restore-shut-out-a-guest-for-its-tool.md)
- [Every restore shut out a guest that had once crashed](restore-shut-out-a-guest-that-once-crashed.md)
- [A restore let outdated clients write to a clone](restore-took-a-clone-for-empty.md)
- [After a restore, one client's write cleared its whole identity](restore-took-an-identity-for-one-client.md)
- [A restore served a volume that it said was in the trash](restore-undeleted-a-dead-clones-parent.md)
- [A restore undid a readmission to a shared volume](restore-undid-a-readmission-to-a-shared-volume.md)
- [A restore undid an operator's last choice of copy](restore-undid-an-acceptance.md)
- [A restore went by a disk that had left](restore-used-a-disk-that-had-left.md)
- [A restore could not finish with one rack left](restore-with-one-rack-left.md)
- [After `--gone`, `accept-loss` said that a copy had fallen behind](restored-copy-said-to-have-fallen-behind.md)
- [Revoking a name missed a credential from a lost history](revoked-name-from-a-lost-history.md)
- [A restore answered a revoked operator until a server reported](revoked-operator-before-the-first-server.md)
- [A revoked operator was let in again during a restore](revoked-operator-during-a-restore.md)
- [A revoked operator gave up the servers that knew of it](revoked-operator-gave-servers-up.md)
- [The right disk was erased after a restore on an old one](right-disk-erased-after-a-restore.md)
- [Old data was served beside the right disk](right-disk-stood-beside-old-data.md)
- [Restoring the same backup again dropped the disk that had come back](same-backup-restored-twice.md)
- [Servers dropped a change that they had saved for others](saved-change-dropped-at-a-restart.md)
- [A second restore revived a deleted snapshot, and missed a schedule](second-restore-and-snapshots.md)
- [A second restore took the earlier owner for the last writer](second-restore-forgot-a-doubt.md)
- [A second restore forgot a revocation](second-restore-forgot-a-revocation.md)
- [A second restore gave a removed writer its access back](second-restore-gives-access-back.md)
- [A second restore kept a volume's old owner, bars, lists and size](second-restore-kept-an-old-description.md)
- [A second restore lost parts of a volume's record](second-restore-lost-fields.md)
- [A second restore renamed or deleted a shared volume that was in use](second-restore-renamed-a-volume-in-use.md)
- [A second restore shut out a volume's only guest](second-restore-shut-out-a-guest.md)
- [A second restore took back a removed server](second-restore-took-back-a-removed-server.md)
- [After a restore, a shared volume turns read-only for new tags](shared-volume-turned-read-only.md)
- [A plain sharer behind attach never wrote again after a restore](sharer-behind-attach-never-wrote-after-a-restore.md)
- [A restore with every disk left moved units waiting for `accept-loss`](target-stopped-before-it-saved-its-move.md)
- [A third restore overwrote the writes of one of two opposite restores](third-restore-overwrote-a-rival-history.md)
- [Of three sides, the only one that wrote was not offered](three-sides-offered-no-writer.md)
- [A restore put the trash in the order of its IDs](trash-order-after-a-restore.md)
- [A side that was restored twice counted as idle](twice-restored-side-counted-as-idle.md)
- [A restore took two histories' volumes for one](two-histories-shared-a-volume-id.md)
- [Two restores by an old release looked like one](two-old-restores-looked-like-one.md)
- [After a restore, a snapshot that had been in the trash was refused to every reader](undeleted-snapshot-was-refused.md)
- [A restore served a pair whose unit had moved to a server that is gone](unsaved-move-to-a-gone-server.md)
- [The upgrade spared the clients of a destroyed volume that a restore had forgotten](upgrade-spared-a-destroyed-namesakes-clients.md)
- [`use-aside` brought back only part of a side that wrote nothing](use-aside-brought-back-part-of-a-side.md)
- [A volume that an older release destroyed came back as waiting](volume-destroyed-by-an-older-release-waits.md)
<!-- end -->
