package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Record is the log's record of a unit, with its copies as lists. The rules use
// the lists, and never the Unit's Secondary or Degraded.
type Record struct {
	cluster.Unit
	// Signed proves the record to another node.
	Signed *wire.Signed
	// InSync lists the current copies, the primary first. Stale lists those that must catch up.
	InSync, Stale []cluster.NodeID
}

// RecordOf lists the copies of a unit.
func RecordOf(u cluster.Unit, signed *wire.Signed) *Record {
	return &Record{Unit: u, Signed: signed, InSync: u.CurrentCopies(), Stale: u.StaleCopies()}
}

// Current reports whether the log counts a server's copy as holding every acknowledged write.
func (r *Record) Current(id cluster.NodeID) bool { return !r.Lost && slices.Contains(r.InSync, id) }

// Holds reports whether a server keeps any copy of the unit.
func (r *Record) Holds(id cluster.NodeID) bool { return r.listed(id) || r.Unit.Holds(id) }

// Alone reports whether the primary is the only current copy, and so approved to acknowledge writes by itself.
func (r *Record) Alone() bool { return len(r.InSync) == 1 }

// hasSpare reports whether two copies would still be current if one were dropped.
func (r *Record) hasSpare() bool { return len(r.InSync) > cluster.MinCopies }

// keepsSpare reports whether a move has set an only copy aside, so that an operator may have to choose between that and a stale one.
func (r *Record) keepsSpare() bool {
	return slices.ContainsFunc(r.Quarantined, func(c cluster.QuarantinedCopy) bool { return c.Spare })
}

// ofThree reports whether the unit has more than two copies, current or stale.
func (r *Record) ofThree() bool { return len(r.InSync)+len(r.Stale) > cluster.MinCopies }

// MayDropQuickly reports whether two disks could still take the writes if one current copy were dropped. One may be a deputy's.
func (r *Record) MayDropQuickly() bool { return !r.Alone() || r.HasDeputy() }

// lastDropped returns the stale copy that was current last. That is the one for which any deputy was named.
func (r *Record) lastDropped() cluster.NodeID { return r.Stale[0] }

// MayRelieve is the Unit's, by the lists.
func (r *Record) MayRelieve(id cluster.NodeID) bool {
	return r.HasDeputy() && id == r.lastDropped() && r.QuarantinedOn(id) == nil
}

// hasClosedLog reports whether a server's stale copy may lack writes that a former deputy has.
func (r *Record) hasClosedLog(id cluster.NodeID) bool {
	return r.FormerDeputy != nil && r.Alone() && id == r.lastDropped() && r.QuarantinedOn(id) == nil
}

// dropsForHiccups reports whether a stale copy may have been dropped without probers, and so be back in a moment.
func (r *Record) dropsForHiccups() bool { return r.ofThree() || r.HasDeputy() }

// canSpare reports whether a server has a stale copy, without which the writes are on two disks all the same.
func (r *Record) canSpare(id cluster.NodeID) bool { return r.stale(id) && r.MayDropQuickly() }

// levelsCopies reports whether current copies bring each other level from their tails. It counts stale copies too,
// and one that is being added, since a secondary hears late that the log has counted it.
func (r *Record) levelsCopies() bool {
	return r.ofThree() || r.Target != 0 && r.Leaving == 0
}

func (r *Record) secondaries() []cluster.NodeID { return r.InSync[1:] }
func (r *Record) stale(id cluster.NodeID) bool  { return slices.Contains(r.Stale, id) }

// listed is true of current and stale copies, but not of a move's target or of a copy that is merely kept.
func (r *Record) listed(id cluster.NodeID) bool { return slices.Contains(r.InSync, id) || r.stale(id) }
