package cluster

import (
	"strings"
	"time"
)

// SnapshotExport returns the name under which a snapshot is served.
func SnapshotExport(volume, snapshot string) string { return volume + "@" + snapshot }

// SplitExport undoes SnapshotExport, unless a part is empty. A name with no '@' is a volume's.
func SplitExport(export string) (volume, snapshot string, ok bool) {
	volume, snapshot, isSnapshot := strings.Cut(export, "@")
	return volume, snapshot, !isSnapshot || volume != "" && snapshot != ""
}

// Snapshots is what the log, and each catalog, keeps of one volume's snapshots. Package snapshots has its rules.
// Every Duration that names an instant is a reading of the log's clock, which never runs ahead of real time.
type Snapshots struct {
	// List is sorted by ID, and never changed in place.
	List     []Snapshot `cbor:",omitempty"`
	Schedule Schedule   `cbor:",omitzero"`
	// ScheduledIn is the epoch that last set or ended the schedule, or zero before level 7.
	ScheduledIn Epoch `cbor:",omitempty" json:",omitempty"`
	// Changed is when this record last was.
	Changed time.Duration `cbor:",omitempty"`
	// Doubted is the epoch of a restore or an accepted loss, until every unit's table has been compared with List.
	Doubted Epoch `cbor:",omitempty"`
}

// SnapshotState is how far a snapshot has come. It never goes back.
type SnapshotState uint8

// The states.
const (
	SnapshotPending SnapshotState = iota + 1
	SnapshotReady
	SnapshotDeleting
)

// Snapshot is a volume as it was at one instant.
type Snapshot struct {
	ID    SnapshotID
	Name  string `cbor:",omitempty"` // one that failed has none
	State SnapshotState
	Size  int64
	// Wall is the time of day in Unix nanoseconds, or zero if that is not known.
	Wall  int64
	Taken time.Duration
	// LockedUntil is zero unless it has a lock.
	LockedUntil time.Duration `cbor:",omitempty"`
	// Dated is the epoch in which it became ready or was last locked, or zero before level 7.
	Dated Epoch `cbor:",omitempty" json:",omitempty"`
	// Periods are those for which the schedule took it.
	Periods []Period `cbor:",omitempty"`
	// Cloned is set while it is some volume's Parent.
	Cloned bool `cbor:",omitempty"`
}

// Period is how often a schedule takes one kind of snapshot.
type Period uint8

// The periods, shortest first.
const (
	Hourly Period = iota
	Daily
	Weekly
	Periods // how many there are
)

// Retention is what an operator asks of a schedule. The zero value asks for nothing.
type Retention struct {
	// Keep is how many snapshots of each Period to keep.
	Keep [Periods]int
	// Lock is how long each is locked.
	Lock time.Duration `cbor:",omitempty"`
}

// Schedule is a Retention and its progress. Its times are of day, in Unix nanoseconds.
type Schedule struct {
	Retention
	// Since is when it was set, and Last when it last took a snapshot.
	Since, Last int64
	// Missed counts the snapshots that it did not take, and Resumed is when it last took one after a miss.
	Missed  int   `cbor:",omitempty"`
	Resumed int64 `cbor:",omitempty"`
}
