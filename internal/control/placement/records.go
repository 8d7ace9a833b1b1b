package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/owners"
	"causeway/internal/control/snapshots"
)

// Node is a server or gateway, with what only the managers keep.
type Node struct {
	cluster.Node
	Capacity int64
	// Release is what its last process runs.
	Release cluster.Release `cbor:",omitzero"`
	// Maintenance is set while an operator wants the server's absence to move nothing.
	Maintenance bool
	// DiskLost is set from a disk's failure, or an operator's word, until the server next joins.
	DiskLost bool
	// Declared is the epoch at which an operator last declared the server's disk lost.
	Declared cluster.Epoch `cbor:",omitempty"`
	// OnlyAbsent, from level 9, is its last declaration's. Its log, or its dropped copy, is then still waited for.
	OnlyAbsent bool `cbor:",omitempty" json:",omitempty"`
	// BehindSinceDeclared, from level 9, is set until that server next has no stale copy.
	BehindSinceDeclared bool `cbor:",omitempty" json:",omitempty"`
	// BackEarly is set if that was under a release that weighed no heads, and the server came back under it too.
	BackEarly bool `cbor:",omitempty"`
	// Reracked is set once a server has changed its rack, which the others on its machine must then follow.
	Reracked bool `cbor:",omitempty"`
	// Over lists processes known to have ended.
	Over []cluster.Nonce
	// Directory is the running process's wire.Join.Directory, which only the entries of earlier formats read.
	Directory uint64 `cbor:"Folder,omitempty" json:"Folder"`
	// Kernel and System are as in its wire.Join.
	Kernel uint64 `cbor:"Machine,omitempty" json:"Machine"`
	System uint64 `cbor:",omitempty"`
	// Unfit is as in its wire.Join. DrainedAsUnfit is set once that has begun a drain, even if an operator has ended it (unfit.go).
	Unfit, DrainedAsUnfit bool `cbor:",omitempty"`
	// DrainedAgain is set if an operator has ended that drain, and begun one of their own.
	DrainedAgain bool `cbor:",omitempty"`
	// Straddles is set while its machine has servers of several racks (machines.go).
	Straddles bool `cbor:",omitempty"`
	// Overlap is the last epoch at which a process joined while its predecessor may still have been running.
	Overlap cluster.Epoch `cbor:",omitempty"`
	// Informed is the latest Overlap, of any server, that this one has reported applying.
	Informed cluster.Epoch `cbor:",omitempty"`
	// Unheard is set from a gap in the epochs (gap.go) until the server has shown the managers its epochs.
	// Contests is set until every gateway has heard of an Overlap that held units back.
	Unheard, Contests bool `cbor:",omitempty"`
	// KeptFiles is what the server last reported of its kept-* files, for the leaders that never hear from it.
	KeptFiles bool `cbor:",omitempty"`
	// LogsCramped, from level 9, is what it last reported of the room for its logs as a deputy.
	LogsCramped bool `cbor:",omitempty" json:",omitempty"`
	// GivenUp is set from a GiveUp until the server has reported a bare disk (sources.go).
	GivenUp bool `cbor:",omitempty"`
	// Absence is explained in absence.go.
	Absence *absence `cbor:",omitempty"`
	// Blamed is set while a server verdict names this server, and Held while an ambiguous one does.
	Blamed, Held bool
}

// Takes reports whether the node is a server that may be given new copies.
func (n *Node) Takes() bool {
	return n.Role == cluster.Server && !n.Removed && !n.Down && !n.Slow && !n.Draining && !n.Maintenance && !n.DiskLost && !n.Blamed && !n.Straddles
}

// Unit is a unit, with what only the managers keep.
type Unit struct {
	cluster.Unit
	// Cause is why Target was chosen.
	Cause MoveCause `cbor:",omitempty"`
	// Moved is the epoch at which a move last started or ended, or zero.
	Moved cluster.Epoch `cbor:",omitempty"`
	// LostBoot, while Lost or Lacking, is the process of Primary's that had the data.
	LostBoot cluster.Nonce `cbor:",omitempty"`
	// Strayed is the last epoch at which a stray was set aside, perhaps in the place of a copy that an operator was asked about.
	Strayed cluster.Epoch `cbor:",omitempty"`
	// StandIns, while LostInRestore, are those of its copies that only fill the place: the restore found nothing on them.
	StandIns []cluster.NodeID `cbor:",omitempty"`
	// SparedRollback is the epoch of a rollback that the unit's record leaves out, since a copy that had missed it was brought back.
	SparedRollback cluster.Epoch `cbor:",omitempty" json:",omitempty"`
	// Closed, from level 9, lists its former deputies' logs, oldest first (closed_logs.go).
	Closed []KeptLog `cbor:",omitempty" json:",omitempty"`
	// Deferred, from level 9, is a drop that the record does not show yet. See deferred.go.
	Deferred *Deferral `cbor:",omitempty" json:",omitempty"`
	// promised is derived from the volume's size.
	promised int64
}

// Promised returns how many of its volume's bytes the unit has.
func (u *Unit) Promised() int64 { return u.promised }

// LostInRestore reports whether the unit waits because a restore found no copy that is known to be whole.
func (u *Unit) LostInRestore() bool { return u.Lost && u.LostBoot == 0 }

// NewestQuarantined returns the server of the newest copy that is set aside, if that was written after
// all that the log knows the other copies to have. Otherwise it returns zero.
func (u *Unit) NewestQuarantined() (server cluster.NodeID) {
	newest := max(u.Floor.Epoch, u.Accepted)
	for _, a := range u.Quarantined {
		if a.Written > newest {
			server, newest = a.Server, a.Written
		}
	}
	return server
}

// Ref names the unit as it is now.
func (u *Unit) Ref() Ref { return Ref{u.ID, u.Epoch} }

// Stale reports whether a server's copy is listed, and must catch up.
func (u *Unit) Stale(id cluster.NodeID) bool {
	return id != u.Primary && u.HasCopy(id) && !u.Current(id)
}

// Other returns the first copy that is not id's. That is a current one, if any other is.
func (u *Unit) Other(id cluster.NodeID) cluster.NodeID {
	if id == u.Primary {
		return u.Secondary
	}
	return u.Primary
}

// OtherCurrent lists the current copies without one server's.
func (u *Unit) OtherCurrent(id cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(u.CurrentCopies(), func(other cluster.NodeID) bool { return other == id })
}

// InRack reports whether any of some servers is in a rack.
func (s *State) InRack(servers []cluster.NodeID, rack string) bool {
	return slices.ContainsFunc(servers, func(id cluster.NodeID) bool { return s.Node(id).Rack == rack })
}

// Movable reports whether the copy on leaving can be replaced by one on target, keeping each copy in a rack of its own.
// If the unit has too few copies, leaving may be zero.
func (s *State) Movable(u *Unit, leaving, target cluster.NodeID) bool {
	t := s.Node(target)
	adds := leaving == 0 && s.CopiesLacking(u) > 0
	return !u.Lost && (u.HasCopy(leaving) || adds) &&
		t != nil && t.Takes() && target != leaving && u.QuarantinedOn(target) == nil && !s.InRack(u.OtherCopies(leaving), t.Rack)
}

// Standing is a verdict that has been committed and not lifted.
type Standing struct {
	cluster.Verdict
	Epoch  cluster.Epoch
	Wall   int64 // Unix nanoseconds
	Reason string
}

// Switches are the operator's cluster-wide choices. All are off in a new cluster.
type Switches struct {
	// Maintenance spares the rebuilds that planned reboots would start, and MovesPaused spares the network all moves. Both leave
	// units on one copy for longer, so turn them on only while the work lasts. What they save was not measured; the brakes that
	// work without them are in journal/design/cascading-moves.md.
	Maintenance, MovesPaused bool
	// Rebalancing left every server within 10% of the mean, by moving 1.3 times the bytes above it (journal/design/stalled-copies.md).
	// It is off because those moves repair nothing. Turn it on after adding servers; it goes off by itself.
	Rebalancing bool
	// ApprovedRacks may evacuate, beyond the brakes. With 4 of 12 servers dead, nothing moves until then (journal/design/cascading-moves.md).
	// None is approved, since a rack that is only cut off would move for nothing. Approve one that will not come back.
	ApprovedRacks []string
}

// Totals count since the log began.
type Totals struct {
	BytesMoved, BytesResynced int64
	Moves                     int64 // finished
}

// Counts are the sizes of the cluster's sets of units.
type Counts struct {
	Volumes, Units, Degraded, Lost int
	// Behind counts the units with a stale copy.
	Behind int
	// Moving counts moves that run, and Paused those that do not.
	Moving, Paused int
}

// Load is what the log has placed on one server.
type Load struct {
	// Copies and Bytes (as promised) count moves' targets too.
	Copies, Primaries int
	Bytes             int64
	// Surplus is zero if it leads its share of its units: one in two of those with two copies, and one in three of those
	// with three. Each copy counts minus one, and each lead as many as its unit has copies.
	Surplus int
}

type volume struct {
	cluster.Volume
	Series  cluster.Series `cbor:",omitempty"`
	Records []*Unit
	owners.Record
	// Openings are explained in openings.go.
	Openings []opening `cbor:",omitempty" json:",omitempty"`
	// FormerNames lists, in order, the names that renames took from it while they had clients.
	FormerNames []string `cbor:",omitempty" json:",omitempty"`
	// Retired is explained in restore_readers.go.
	Retired []string `cbor:",omitempty" json:",omitempty"`
	// Dates are explained in restore_returned.go.
	Dates     cluster.Dates `cbor:",omitzero"`
	Snapshots snapshots.Set `cbor:",omitzero" json:",omitzero"`
	// Trash is set while the volume is in the trash.
	Trash *trashed `cbor:",omitempty"`
	// Written is set while SizesUnknown.
	Written *written `cbor:",omitempty"`
	// Backups are explained in backups.go.
	Backups []BackupPlace `cbor:",omitempty" json:",omitempty"`
}
