# Bugs about owners

NBD cannot tell a client that returns, with its cache, from one that arrives. Most of these bugs are a guess about that.

- **Two clients were taken for one.** An address, a certificate, a tag or a process stood for more than one cache ([no tags](untagged-clients-were-taken-for-one.md), [two guests](second-guest-with-one-tag.md)). Ask what the name really names.
- **A goodbye was believed too far.** An orderly disconnect does not show that the cache is gone ([saved guests](saved-guests.md)), and one connection does not speak for [another](goodbye-of-an-idle-connection.md).
- **A connection was forgotten.** The log kept one record where there were several connections, or took [silence for an end](silent-gateway-ended-a-covered-connection.md). Each fix added a flag, and the next bug lay between the flags.
- **A rule missed a second path.** What held for an owned volume on a gateway did not hold on a shared one, on `attach`'s socket or port, or for a [new volume of the same name](shared-namesakes.md). Try each rule on all of them.
- **Opening had effects.** A look, or a [handshake that was given up](given-up-handshake-outdated-its-client.md), fenced or outdated somebody.
- **A needless fence failed a write.** Fencing is safe, but the writes that were [queued](queued-writes-after-a-needless-fence.md) must then be repeated and not failed.

## Entries

<!-- generated: titles -->
- [A benchmark kept an outdated tag](a-benchmark-kept-an-outdated-tag.md)
- [A bystander on a socket let a given-up write undo a later one](a-bystander-hid-a-move-between-twins.md)
- [A client that sent over 64 MiB before it read waited for ever](a-deaf-sender-waited-for-ever.md)
- [A write that was given up landed on a fenced connection's](a-fenced-sibling-was-still-served.md)
- [An iSCSI session's first write landed after the next login](a-first-write-outlived-the-next-login.md)
- [A first write and its connection's reader waited for each other](a-first-write-waited-for-its-own-goodbye.md)
- [A former owner read old data from reverted copies](a-former-owner-read-reverted-copies.md)
- [A client with no tag, or a system's initiator, could return with its cache](a-goodbye-cleared-a-client-with-one-name.md)
- [A goodbye cleared a tag that named its mount](a-goodbye-cleared-a-mount.md)
- [A goodbye failed a write on a slow disk](a-goodbye-failed-a-write-on-a-slow-disk.md)
- [A goodbye failed a write that waited behind other volumes](a-goodbye-failed-a-write-that-waited-behind-other-volumes.md)
- [A goodbye failed requests that were being served](a-goodbye-failed-requests-that-were-being-served.md)
- [A goodbye far into a TLS connection was not heard](a-goodbye-far-into-tls.md)
- [A guest that is put back, and a client with no tag at a new address](a-guest-put-back-and-a-new-address.md)
- [A write that waited behind a fenced one undid a twin's](a-held-write-went-round-the-fence.md)
- [The listing after the upgrade took an outdated process's tag for current](a-late-listing-cleared-an-outdated-process.md)
- [A look made the log forget a tag's open connection](a-look-cleared-the-mark-of-an-open-connection.md)
- [A look that stayed, or more than eight, cost a silent sharer EIO](a-look-that-stayed-cost-an-error.md)
- [A volume that took a new name forgot who was outdated](a-new-name-forgot-who-was-outdated.md)
- [A given-up write undid an acknowledged one, past eight siblings on attach's port](a-ninth-sibling-on-attachs-port-was-never-asked.md)
- [A process that had left a second socket needed the leader to write](a-process-that-had-left-a-socket-needed-the-leader.md)
- [A write that a relay held past the fence undid a twin's](a-relay-held-a-write-past-the-fence.md)
- [Releasing a colleague forgot a sleeping workstation's tag](a-release-forgot-a-sleeping-workstations-tag.md)
- [`release --no-bar` forgot caches that were connected](a-release-forgot-connected-caches.md)
- [A release forgot more than it showed](a-release-forgot-more-than-it-showed.md)
- [A release forgot tags that had caches](a-release-forgot-tags-that-had-caches.md)
- [`release --no-bar` forgot the tags of a host that was connected](a-release-forgot-the-tags-of-a-connected-host.md)
- [`release --no-bar` kept a dead process, which then shut its socket out](a-release-kept-a-dead-process.md)
- [A rename, or a question, forgot an outdated process](a-rename-or-a-question-forgot-a-process.md)
- [A restore spared every tag of the last writer's host](a-restore-spared-the-last-writers-other-tags.md)
- [A returned owner's goodbye freed nothing](a-returned-owners-goodbye-freed-nothing.md)
- [A second process took the volume from an owner that was still running](a-second-process-took-a-running-owners-volume.md)
- [A second socket took the volume from an owner that still ran](a-second-socket-took-a-running-owners-volume.md)
- [A client that left a shared volume in order was forgotten](a-sharer-that-left-was-forgotten.md)
- [`attach`'s socket ignored a client's tag](a-socket-ignored-tags.md)
- [A given-up write undid a later one when a tag moved to or from a socket](a-tag-on-a-socket-ordered-nothing.md)
- [An idle connection's goodbye failed its sibling's first write](a-viewers-goodbye-failed-a-write.md)
- [A write outlived its initiator's next login](a-write-outlived-its-initiators-next-login.md)
- [A write-protected iSCSI disk turned writable, with its old cache](a-write-protected-disk-turned-writable.md)
- [An aborted write kept a volume locked for an hour](aborted-write-locked-the-volume.md)
- [An unforced `volume access` cut off an owner whose credential was renewed](access-cut-off-an-owner-after-a-renewal.md)
- [After a restore, `volume show` advised a command that was refused](advice-to-readmit-an-address-was-refused.md)
- [A sharer's open connection dropped the writes before a goodbye](an-open-sibling-fenced-the-writes-before-a-goodbye.md)
- [An outdated process wrote through a second socket](an-outdated-process-wrote-through-a-second-socket.md)
- [An outdated tag wrote under another host's certificate](an-outdated-tag-wrote-from-another-host.md)
- [An owner that had looked through another socket could lose its volume](an-owner-that-looked-elsewhere-first.md)
- [`upgrade finish` hung up on the other processes of two sockets](an-upgrade-hung-up-on-bystanders.md)
- [`attach` could not write after an undelete](attach-after-undelete.md)
- [attach could crash after a failed registration](attach-crash-after-a-failed-registration.md)
- [An attach kept dropping the only gateway for a unit](attach-forgets-a-units-gateway.md)
- [A second connection's goodbye made `attach` forget a guest](attach-forgot-a-guest.md)
- [An attach was judged by its former address](attach-judged-by-its-former-address.md)
- [An `attach` that outlived its cluster wrote into the next one](attach-outlived-its-cluster.md)
- [A shared volume stayed read-only behind `attach` after `readmit`](attach-read-only-after-readmit.md)
- [`attach` stayed read-only after a release](attach-was-read-only-after-a-release.md)
- [The claim of a closed connection took the volume](claim-of-a-closed-connection.md)
- [Clients that look alike](clients-that-look-alike.md)
- [Clients that send the same bytes](clients-that-send-the-same-bytes.md)
- [A tag's open connection at another gateway was forgotten](connection-at-another-gateway-was-forgotten.md)
- [A tag's open connection to `attach`'s port was forgotten](connection-to-a-port-was-forgotten.md)
- [A covered connection wrote into a shared namesake](covered-connection-wrote-into-a-shared-namesake.md)
- [A dead owner's unread goodbye failed every handshake](dead-owners-goodbye-failed-handshakes.md)
- [An idle owner that a look had fenced got `EIO`](fenced-idle-owner.md)
- [A fenced write to a shared volume got EIO, though it had never landed](fenced-sharers-could-not-repeat-a-write.md)
- [A write that was fenced twice got `EPERM`](fenced-twice.md)
- [Finished jobs filled a volume's list of processes](finished-jobs-filled-the-list-of-processes.md)
- [A first write through attach got EIO for lost access](first-write-after-lost-access.md)
- [A handshake that was given up kept a place on a shared volume](given-up-handshake-kept-its-place.md)
- [A handshake that was given up outdated its client](given-up-handshake-outdated-its-client.md)
- [A goodbye after a deletion or a bar cleared its client](goodbye-after-a-refusal.md)
- [A goodbye behind a full connection kept a volume locked](goodbye-behind-a-full-connection.md)
- [A goodbye cut a long backlog short](goodbye-cut-a-long-backlog-short.md)
- [A goodbye kept a volume locked behind `attach --deadline 1h`](goodbye-locked-a-patient-attach.md)
- [The watch on a goodbye could stop too soon](goodbye-lost-its-watch.md)
- [An idle connection's goodbye spoke for a lost one](goodbye-of-an-idle-connection.md)
- [A goodbye skipped the check of the access lists](goodbye-skipped-the-read-check.md)
- [A goodbye that had been found behind a full connection freed nothing](goodbye-was-found-and-dropped.md)
- [A group of readers could write](group-of-readers-could-write.md)
- [A guest that was saved after an error was resumed into a new volume of its name](guest-saved-after-an-error.md)
- [A guest that was saved unheard could be resumed](guest-saved-on-a-read-only-connection.md)
- [A guest outdated what its tag had left at a dead gateway](guests-tag-was-outdated-by-a-dead-gateway.md)
- [On `attach`'s port, an idle connection had the only writer hung up on](idle-sibling-on-a-port-cost-a-first-write.md)
- [A write that was given up landed on a later one, on a shared volume](late-writes-on-shared-volumes.md)
- [An idle connection that opened after its tag's writer was forgotten](later-idle-connection-was-forgotten.md)
- [Listing exports timed out](listing-idle-owners.md)
- [Four histories that could be told apart after all](look-alikes-that-differed.md)
- [A look at a shared volume failed a silent attach's next write](look-at-a-silent-sharer.md)
- [On a full shared volume, a look fences a paused gateway's writer](look-fences-a-sharer-of-a-full-volume.md)
- [A release missed a shared volume's lost writer](lost-sharers.md)
- [A renewed writer made the log forget a later idle connection](merged-writer-forgot-an-idle-connection.md)
- [Writes to one block got their EIO late](merged-writes-failed-late.md)
- [A migrated guest was refused for good](migrated-guest-refused.md)
- [On a shared volume, an outdated client with no tag could write from a new address](moved-client-on-a-shared-volume.md)
- [Moving a session cost it its rights](moving-a-session-cost-it-its-rights.md)
- [A narrower reader cut off an owner from before the upgrade](narrower-reader-cut-off-an-old-owner.md)
- [Networks in access lists matched no `attach`, and no link-local client](networks-never-matched-attach.md)
- [A new client of a shared volume's socket got EIO after a release](new-client-of-a-fenced-shared-socket.md)
- [A sharer's next connection dropped the writes before its goodbye](next-connection-dropped-a-sharers-last-writes.md)
- [A tag's ninth idle connection was forgotten](ninth-connection-was-forgotten.md)
- [A deleted volume's clients wrote to a new volume or clone of its name](old-caches-wrote-to-a-new-volume.md)
- [An old run's goodbye made its successor read-only on a new volume of the name](old-runs-goodbye-on-the-namesake.md)
- [A given-up write landed on the same client's later one, by three ways in](one-rule-for-the-same-client.md)
- [The only writer among many connections of one identity was hung up on](only-writer-among-many-was-hung-up-on.md)
- [An open connection was forgotten when its identity wrote on another](open-connection-was-forgotten.md)
- [Readers that left a shared volume in order locked untagged tools out](orderly-readers-stayed-listed.md)
- [A sign of life cleared an outdated client](outdated-behind-a-proxy.md)
- [After a restore, an outdated client could move to a readmitted address](outdated-client-moved-to-a-readmitted-address.md)
- [An outdated process wrote once its volume was shared](outdated-process-on-a-shared-volume.md)
- [Overlapping writes got EIO after a needless fence](overlapping-writes-after-a-needless-fence.md)
- [`/own` was ignored on a process's second connection](own-on-a-joining-connection.md)
- [A primary that had missed `volume set --shared` failed a sharer](primary-missed-the-change-to-shared.md)
- [Writes that had queued got EIO after a needless fence](queued-writes-after-a-needless-fence.md)
- [A reader inside a network of writers could write](reader-inside-a-network-of-writers.md)
- [Readmitting a tool forgot a frozen run with its tag](readmit-forgot-a-frozen-run.md)
- [Readmitting a tool forgot a saved guest with its tag](readmit-forgot-a-saved-guest.md)
- [Reads of a client that had gone held a gateway's memory for an hour](reads-of-a-client-that-has-gone.md)
- [A refusal showed that a volume's name exists](refusal-showed-that-a-name-exists.md)
- [An outdated QEMU reconnected 300 times a second](refused-clients-loop.md)
- [`release --owner` said nothing of shared volumes](release-by-owner-was-silent-on-shared-volumes.md)
- [A release left a guest unable to boot](release-forgot-a-crashed-runs-successor.md)
- [A confirmed release took a volume from an owner that it had not named](release-from-an-unnamed-owner.md)
- [A release named a guest that it had kept](release-named-a-guest-that-it-kept.md)
- [Releasing a volume from fio cleared a saved guest](releasing-a-tool-cleared-a-saved-guest.md)
- [Taking a reader off a list let it write](removed-reader-became-a-writer.md)
- [A removed reader read later writes as its gateway's cut healed](removed-reader-read-later-writes.md)
- [A writer that had lost its access wrote over the listed one](removed-writer-wrote-on.md)
- [A repeated `release --owner` succeeded while the owner still wrote](repeated-release-by-owner.md)
- [A repeated release checked another volume's fence](repeated-release-checked-a-namesake.md)
- [A replaced gateway's writers and reports counted as its successor's](replaced-process-spoke-for-its-successor.md)
- [A guest that was taken for crashed wrote over its next run](replaced-run-returns.md)
- [A resumed guest vouched for itself on a shared namesake](resumed-guest-on-a-shared-namesake.md)
- [A dead gateway's clients could not return to a full shared volume](return-to-a-full-shared-volume.md)
- [A revoked client took its replies after a goodbye](revoked-client-read-on-after-its-goodbye.md)
- [A guest that ran again after a crash was shown as outdated](running-guest-was-shown-as-outdated.md)
- [A saved guest on `attach`'s socket was not outdated across a change of sharing](saved-guest-on-a-shared-volumes-socket.md)
- [A guest that was saved wrote from its old cache](saved-guests.md)
- [A second connection passed for a lost client's return](second-connection-passed-for-a-return.md)
- [A second guest took a running guest's volume](second-guest-with-one-tag.md)
- [A write waited for ever for a seventh early byte](seventh-early-byte.md)
- [The guest of a deleted shared volume wrote into its namesake](shared-namesakes.md)
- [Sharers that all returned at once never got in](sharers-that-all-returned-at-once.md)
- [`volume show` named an identity that was refused](show-named-a-refused-identity.md)
- [Siblings that were not asked lost the writes before their goodbyes](siblings-elsewhere-lost-their-last-writes.md)
- [A gateway's silence was taken for a connection's end](silent-gateway-ended-a-covered-connection.md)
- [A slow reader's first write got EIO](slow-readers-first-write.md)
- [A saved guest on `attach`'s socket wrote into a shared namesake](socket-guest-on-a-shared-namesake.md)
- [A guest on `attach`'s socket was outdated by its own write](socket-guest-outdated-itself.md)
- [Sockets from before an upgrade were never settled](sockets-from-before-an-upgrade-were-never-settled.md)
- [A restarted store stopped again on the old error](stale-write-error.md)
- [An outdated client with no tag wrote into a shared namesake](stale-writes-into-a-shared-namesake.md)
- [A guest with a start did not outdate a client that had only its tag](start-does-not-outdate-a-client-without.md)
- [Two clients of the check from outside shut each other out](steady-cut-clients-shared-a-tag.md)
- [Two attaches shared a generation](two-attaches-one-generation.md)
- [An old QEMU loses a write after a resize, and a saved guest cannot move back](two-finds-that-were-not-causeways-faults.md)
- [Two overlapping looks cost a silent sharer EIO](two-overlapping-looks-cost-an-error.md)
- [An unforced change of access cut off an owner whose gateway was down](unforced-change-cut-off-an-owner.md)
- [Unread writes before a goodbye undid a later one](unread-writes-undid-a-later-one.md)
- [Ending a volume's sharing shut its guest out, and did not say so](unsharing-shut-a-guest-out-unsaid.md)
- [Two clients with no tags were taken for one](untagged-clients-were-taken-for-one.md)
- [An upgrade cleared a client that was outdated before its volume became shared](upgrade-clears-a-client-outdated-before-sharing.md)
- [After an upgrade, `volume show` gave the wrong remedy for an untagged owner](upgrade-missed-an-untagged-owner.md)
- [An upgrade shut out tools with no tag](upgrade-shut-out-untagged-tools.md)
- [`use-aside` outdated no process on a shared volume's socket](use-aside-and-a-shared-volumes-socket.md)
- [use-aside missed an attach that had just lost its access](use-aside-missed-an-attach-without-access.md)
- [`use-aside` changed the data under an open client](use-aside-under-an-open-client.md)
- [A write before a goodbye undid one on a connection that was already open](write-before-a-goodbye-undid-another-connections.md)
- [A write just before a goodbye was dropped](write-before-a-goodbye.md)
- [A writer that was put back with its memory lost writes](writer-put-back-with-its-memory.md)
- [A workstation could write under another's generation](writing-under-anothers-generation.md)
<!-- end -->
