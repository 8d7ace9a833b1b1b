# Bugs in volumes' backups

- **"Not found" was taken for "deleted".** A [404, an empty listing or a missing disk](sweep-believed-an-absence.md) let a sweep destroy what it was to keep. A [lost manifest](lost-manifest-passed-for-unfinished.md) was taken for one not yet written.
- **A label was not checked against the objects.** A backup was called [whole](whole-though-its-disk-was-away.md) or [full](full-backup-shared-a-pack.md) because of what the run had meant to do.
- **Two runs were taken to do the same.** Their [manifests can differ](late-manifest-replaced-a-good-one.md), and a [repeated restore](restore-started-over.md) can choose another backup.
- **An order was guessed,** across [histories](old-snapshot-passed-for-the-latest.md) and across [volumes of one name](unfinished-backup-changed-the-latest.md).
- **What a later command needed went with the records:** [that there is data to free](interrupted-delete-did-not-go-on.md), and [whose a snapshot is](whose-snapshot-is-it.md).

## Entries

<!-- generated: titles -->
- [A time-out of a network file system was called damage](a-time-out-of-nfs-was-called-damage.md)
- [A brief outage marked archived packs as unreadable for good](an-outage-marked-archived-packs-for-good.md)
- [A sound backup in an archive class was called damaged](archived-backup-was-called-damaged.md)
- [A bad `WITHIN` turned the watch off](bad-within-turned-the-watch-off.md)
- [A brief outage left sound backups unprunable for a month](brief-outage-stopped-pruning.md)
- [No backup finished if conditions were refused with status 400](conditions-refused-with-another-status.md)
- [An empty namesake was restored in place of the masters](empty-namesake-was-restored.md)
- [`create --full` copied twice, or failed though its backup was whole](full-backup-did-not-go-on.md)
- [A plain `create` deleted the snapshot of a `--full` that began with it](full-backup-lost-its-snapshot.md)
- [A backup that was called full shared a rotten pack](full-backup-shared-a-pack.md)
- [`create --full` trusted the packs of an interrupted run](full-backup-trusted-an-earlier-run.md)
- [A restore told its operator to delete a good volume](good-restore-was-to-be-deleted.md)
- [A half-restored volume was open to others](half-restored-volume-was-open.md)
- [Killed runs left files that no prune removed](half-written-records-stayed.md)
- [Incremental backups copied a once lost unit whole](incrementals-recopy-a-once-lost-unit.md)
- [An interrupted `delete` did not go on](interrupted-delete-did-not-go-on.md)
- [A late manifest replaced a good one](late-manifest-replaced-a-good-one.md)
- [A lost manifest had one witness, or none](lost-manifest-had-no-witness.md)
- [A lost manifest passed `verify`](lost-manifest-passed-for-unfinished.md)
- [The monthly verification never ran on a host that reboots](monthly-verification-never-ran.md)
- [An old snapshot's backup passed for the latest](old-snapshot-passed-for-the-latest.md)
- [One rotten record on S3 blocked every backup of its volume](one-rotten-record-blocked-all.md)
- [The nightly `prune` deleted the only sound backup](prune-deleted-the-only-sound-backup.md)
- [A prune destroyed data whose records had yet to arrive](prune-took-absent-records-for-deleted.md)
- [Four recalls that failed, or did too little](recalls-that-could-not-succeed.md)
- [A restore that could not fit stopped other volumes](restore-filled-the-servers.md)
- [A restore succeeded though its writes had been given up](restore-missed-an-accepted-loss.md)
- [An interrupted restore started over after a new backup](restore-started-over.md)
- [A restore stopped for good at one bad pack](restore-stopped-at-a-bad-pack.md)
- [A backup that went on had its first attempt's access lists](resumed-backup-had-old-lists.md)
- [One backup by root shut the timers' user out](root-shut-the-timer-out.md)
- [A volume that got its name back still restored older data](stand-in-was-taken-for-the-earlier.md)
- [A prune destroyed the backups that it kept](sweep-believed-an-absence.md)
- [Two restores filled a server together](two-restores-filled-a-server.md)
- [An unfinished backup made `restore` take an older one](unfinished-backup-changed-the-latest.md)
- [`create` claimed that another run had made a backup](unreadable-snapshot-passed-for-another-run.md)
- [`verify` called a pruned backup damaged](verify-reported-a-pruned-backup.md)
- [`verify` passed when a disk went away, and failed beside a prune](verify-took-an-absent-disk-for-a-deletion.md)
- [A backup was called whole though packs went past its disk](whole-though-its-disk-was-away.md)
- [A place deleted another's snapshots, and forgot its own](whose-snapshot-is-it.md)
<!-- end -->
