// Package fact is what the log's state machine records of each change that it makes. A fact
// holds names and numbers, and no words, so a sentence can change while every manager still
// computes the same state. Package wording has the sentences.
package fact

import (
	"time"

	"causeway/internal/cluster"
)

// Fact is one thing that happened, or may. Its Kind says which fields are set.
type Fact struct {
	Kind Kind
	// Name is the node, volume, rack or setting that the fact is about. Other is a second party.
	Name, Other            string        `cbor:",omitempty"`
	Names, Others          []string      `cbor:",omitempty"`
	Value                  string        `cbor:",omitempty"`
	On                     bool          `cbor:",omitempty"`
	Count                  int           `cbor:",omitempty"`
	Offset, Size, UnitSize int64         `cbor:",omitempty"` // bytes
	Epoch                  cluster.Epoch `cbor:",omitempty"`
	Duration               time.Duration `cbor:",omitempty"`
	Limit                  cluster.Limit `cbor:",omitzero" json:",omitzero"`
	Cause                  *Fact         `cbor:",omitempty"`
}

// Kind says what a Fact is. The values are stored in snapshots.
type Kind string

// The kinds.
const (
	Began                   Kind = "began"
	QuarantinedDiscarded    Kind = "aside-discarded"
	AloneSinceUnreachable   Kind = "alone-since-unreachable"
	AloneSinceStalled       Kind = "alone-since-stalled"
	AloneSinceSlow          Kind = "alone-since-slow"
	AloneSinceBehind        Kind = "alone-since-behind"
	AloneSinceFull          Kind = "alone-since-full"
	Rejoined                Kind = "rejoined"
	Dropped                 Kind = "dropped"
	SpareRejoined           Kind = "spare-rejoined"
	DeputyNamed             Kind = "deputy-named"
	DeputyEnded             Kind = "deputy-ended"
	DeputyDismissed         Kind = "deputy-dismissed"
	Relieved                Kind = "relieved"
	CopyAdded               Kind = "copy-added"
	Leads                   Kind = "leads"
	LimitSet                Kind = "limit-set"
	CopiesSet               Kind = "copies-set"
	Moved                   Kind = "moved"
	SourceReleased          Kind = "source-released"
	HeardByAll              Kind = "heard-by-all"
	RisksEarlierProcess     Kind = "risks-earlier-process"
	RisksOldManagers        Kind = "risks-old-managers"
	Joined                  Kind = "joined"
	BackWithDisk            Kind = "back-with-disk"
	OldDiskLostUnits        Kind = "old-disk-lost-units"
	OtherDisk               Kind = "other-disk"
	OldDisk                 Kind = "old-disk"
	Restarted               Kind = "restarted"
	StartsRemembered        Kind = "starts-remembered"
	EarlierProcessMayRun    Kind = "earlier-process-may-run"
	ManagersRestarted       Kind = "managers-restarted"
	CopyEmpty               Kind = "copy-empty"
	CopyIncomplete          Kind = "copy-incomplete"
	CopyUnknown             Kind = "copy-unknown"
	CopyStale               Kind = "copy-stale"
	RisksMixed              Kind = "risks-mixed"
	RisksIncomplete         Kind = "risks-incomplete"
	RisksLastAtHand         Kind = "risks-last-at-hand"
	RisksKnownWrites        Kind = "risks-known-writes"
	RisksGoingBack          Kind = "risks-going-back"
	RisksOldDisk            Kind = "risks-old-disk"
	RisksWritesAlone        Kind = "risks-writes-alone"
	RisksStillIncomplete    Kind = "risks-still-incomplete"
	RisksLaterWrites        Kind = "risks-later-writes"
	RisksStaleCopy          Kind = "risks-stale-copy"
	RisksEverything         Kind = "risks-everything"
	RisksOnlyCopy           Kind = "risks-only-copy"
	RisksUnknown            Kind = "risks-unknown"
	Accepted                Kind = "accepted"
	RangeAtRisk             Kind = "range-at-risk"
	RunsAtRisk              Kind = "runs-at-risk"
	DiskDeclaredLost        Kind = "disk-declared-lost"
	StraysQuarantined       Kind = "strays-set-aside"
	DiskTurnedUp            Kind = "disk-turned-up"
	KeptInQuarantine        Kind = "kept-aside"
	HadOnlyCopies           Kind = "had-only-copies"
	BackInService           Kind = "back-in-service"
	ServerDraining          Kind = "server-draining"
	GatewayDraining         Kind = "gateway-draining"
	Removed                 Kind = "removed"
	LevelRaised             Kind = "level-raised"
	Maintenance             Kind = "maintenance"
	Rebalance               Kind = "rebalance"
	MovesPaused             Kind = "moves-paused"
	RackApproved            Kind = "rack-approved"
	SettingWas              Kind = "setting-was"
	SettingSet              Kind = "setting-set"
	SettingsChanged         Kind = "settings-changed"
	ManagersChanged         Kind = "managers-changed"
	ManagerAt               Kind = "manager-at"
	Released                Kind = "released"
	Owned                   Kind = "owned"
	Freed                   Kind = "freed"
	Readmitted              Kind = "readmitted"
	LogLostItsEnd           Kind = "log-lost-its-end"
	Rebuilt                 Kind = "rebuilt"
	CopiesDiverged          Kind = "copies-diverged"
	NoWholeCopy             Kind = "no-whole-copy"
	NoWholeCopyIn           Kind = "no-whole-copy-in"
	OneCopyFound            Kind = "one-copy-found"
	DeletedButStored        Kind = "deleted-but-stored"
	EmptiedButStored        Kind = "emptied-but-stored"
	ClientsUnknown          Kind = "clients-unknown"
	ListsDiffer             Kind = "lists-differ"
	BackupOfRival           Kind = "backup-of-rival"
	ListsMerged             Kind = "lists-merged"
	RevokedAgain            Kind = "revoked-again"
	DestroyedOnOneSide      Kind = "destroyed-on-one-side"
	DrainsDropped           Kind = "drains-dropped"
	QuarantinedAfterRestore Kind = "aside-after-restore"
	MaintenanceInBackup     Kind = "maintenance-in-backup"
	GoneWithKeptFiles       Kind = "gone-with-kept-files"
	NamedAsInBackup         Kind = "named-as-in-backup"
	MovesPausedInBackup     Kind = "moves-paused-in-backup"
	StaysDeleted            Kind = "stays-deleted"
	Traceless               Kind = "traceless"
	ParentStated            Kind = "parent-stated"
	OldDiskInRestore        Kind = "old-disk-in-restore"
	BackAsDescribed         Kind = "back-as-described"
	GrewAsDescribed         Kind = "grew-as-described"
	ParentUndeleted         Kind = "parent-undeleted"
	ParentUnknown           Kind = "parent-unknown"
	MissedRename            Kind = "missed-rename"
	SchedulesDiffer         Kind = "schedules-differ"
	RisksLostParent         Kind = "risks-lost-parent"
	StaysInTrash            Kind = "stays-in-trash"
	UnitSizeGuessed         Kind = "unit-size-guessed"
	GrewToLastUnit          Kind = "grew-to-last-unit"
	SizesUnknown            Kind = "sizes-unknown"
	Renamed                 Kind = "renamed"
	Revoked                 Kind = "revoked"
	SizesStated             Kind = "sizes-stated"
	BlocksMissing           Kind = "blocks-missing"
	BlocksUnreported        Kind = "blocks-unreported"
	RisksSource             Kind = "risks-source"
	SourcesGivenUp          Kind = "sources-given-up"
	Emptied                 Kind = "emptied"
	Expired                 Kind = "expired"
	Deleted                 Kind = "deleted"
	Trashed                 Kind = "trashed"
	NameSet                 Kind = "name-set"
	UndeletedAs             Kind = "undeleted-as"
	Undeleted               Kind = "undeleted"
	Created                 Kind = "created"
	Grew                    Kind = "grew"
	SharingSet              Kind = "sharing-set"
	GroupSet                Kind = "group-set"
	GroupDeleted            Kind = "group-deleted"
	GroupsDiffer            Kind = "groups-differ"
	AccessSet               Kind = "access-set"
)

// The kinds that are about snapshots. Name is the volume, and Other the snapshot.
const (
	SnapshotTaken      Kind = "snapshot-taken"
	SnapshotDeleted    Kind = "snapshot-deleted"
	Cloned             Kind = "cloned"
	Flattened          Kind = "flattened"
	RolledBack         Kind = "rolled-back"
	HalfRolledBack     Kind = "half-rolled-back"
	SnapshotLocked     Kind = "snapshot-locked"
	SnapshotsMissed    Kind = "snapshots-missed"
	SnapshotsRecovered Kind = "snapshots-recovered"
	ScheduleSet        Kind = "schedule-set"
	ScheduleEnded      Kind = "schedule-ended"
)
