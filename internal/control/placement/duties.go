package placement

import (
	"iter"
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// A guard that lists by hand what a server may have misses every role that is added later. So this file alone says what
// a server is needed for, and left.go alone says what remains without it. Commands and advice ask those two.

// Duty is a set of things that a server does for a unit, or for a set of shards.
type Duty uint16

// The duties. A server can have several for one unit: a stale copy that is also quarantined, or a target that is the deputy too.
const (
	// CurrentCopy has every acknowledged write.
	CurrentCopy Duty = 1 << iota
	// StaleCopy is listed, and may lack writes. So is the primary's copy of a Lost unit.
	StaleCopy
	// MoveTarget is receiving the unit.
	MoveTarget
	// QuarantinedCopy waits for an operator (quarantine.go).
	QuarantinedCopy
	// SpareCopy was the only current one until a move replaced it (lastcopy.go).
	SpareCopy
	// SourceCopy may have blocks that its successor lacks (sources.go).
	SourceCopy
	// DroppedCopy may be deleted, and may be gone already (dropped.go).
	DroppedCopy
	// DeputyLog has the writes that the unit's Secondary lacks (deputy.go).
	DeputyLog
	// ClosedLog has some of those writes, from a term that is over. RepairLog may have blocks that the copies cannot read (closed_logs.go).
	ClosedLog
	RepairLog
	// DeferredLog becomes that once the holder of a deferred drop uses it, which the log may not have heard (deferred.go).
	DeferredLog
	// KeptShard is one of a set's shards, and ShardTarget is building one.
	KeptShard
	ShardTarget
)

// The duties that commands ask about together.
const (
	// Holding are the duties that take a unit's space on a server.
	Holding = CurrentCopy | StaleCopy | MoveTarget
	// SetAside are the copies that nothing overwrites.
	SetAside = QuarantinedCopy | SpareCopy
	// MayHaveLastWrites are the duties whose disks can be the last with a unit's latest writes.
	MayHaveLastWrites = Holding | SetAside | DeputyLog | ClosedLog
	// AnyClosedLog are the duties of a former deputy.
	AnyClosedLog = ClosedLog | RepairLog
	// AnyShard are the duties for an archive.
	AnyShard = KeptShard | ShardTarget
)

// Has reports whether the two sets have a duty in common.
func (d Duty) Has(other Duty) bool { return d&other != 0 }

// MayAnswer reports whether a server with these duties could have a say in a client's request: it has current data,
// or is up and may be getting some. Any other hears of a fence before it answers. A deputy answers only the primary.
func (d Duty) MayAnswer(n *Node) bool {
	return d.Has(CurrentCopy|KeptShard) || d.Has(StaleCopy|MoveTarget|ShardTarget) && !n.Down
}

// Duties yields each duty that a server has for the unit. A server with several comes several times.
func (u *Unit) Duties() iter.Seq2[cluster.NodeID, Duty] {
	return func(yield func(cluster.NodeID, Duty) bool) {
		more := true
		add := func(id cluster.NodeID, d Duty) { more = more && yield(id, d) }
		addCopy := func(id cluster.NodeID) {
			if u.Current(id) {
				add(id, CurrentCopy)
			} else {
				add(id, StaleCopy)
			}
		}
		addCopy(u.Primary)
		addCopy(u.Secondary)
		for _, id := range u.Further {
			addCopy(id)
		}
		if u.Target != 0 {
			add(u.Target, MoveTarget)
		}
		for _, a := range u.Quarantined {
			if a.Spare {
				add(a.Server, SpareCopy)
			} else {
				add(a.Server, QuarantinedCopy)
			}
		}
		for _, id := range u.Sources {
			add(id, SourceCopy)
		}
		for _, id := range u.Dropped {
			add(id, DroppedCopy)
		}
		if u.HasDeputy() {
			add(u.Deputy.Server, DeputyLog)
		}
		for _, log := range u.Closed {
			add(log.Server, log.duty())
		}
		if id := u.deferredDeputy(); id != 0 {
			add(id, DeferredLog)
		}
	}
}

// ShardDuties is Duties for a set of shards.
func ShardDuties(set *cluster.ShardSet) iter.Seq2[cluster.NodeID, Duty] {
	return func(yield func(cluster.NodeID, Duty) bool) {
		for _, id := range set.Servers {
			if id != 0 && !yield(id, KeptShard) {
				return
			}
		}
		for _, m := range set.Moves {
			if !yield(m.Server, ShardTarget) {
				return
			}
		}
	}
}

// DutyOf returns all that a server does for the unit.
func (u *Unit) DutyOf(server cluster.NodeID) Duty { return dutyAmong(u.Duties(), server) }

func dutyAmong(duties iter.Seq2[cluster.NodeID, Duty], server cluster.NodeID) (all Duty) {
	for id, d := range duties {
		if id == server {
			all |= d
		}
	}
	return all
}

// UnitsWith returns the units for which a server has any of some duties, in the order of their IDs.
func (s *State) UnitsWith(server cluster.NodeID, duties Duty) []*Unit {
	x, found := s.index.server(server), unitSet{}
	for _, part := range []struct {
		duties Duty
		units  unitSet
	}{{Holding, x.held}, {SetAside | SourceCopy, x.retained}, {DroppedCopy, x.dropped}, {DeputyLog, x.deputyFor}, {AnyClosedLog, x.keeperFor},
		{DeferredLog, x.deferredFor}} {
		switch wanted := duties & part.duties; wanted {
		case 0:
		case part.duties:
			maps.Copy(found, part.units)
		default:
			for id, u := range part.units {
				if u.DutyOf(server).Has(wanted) {
					found[id] = u
				}
			}
		}
	}
	return found.sorted()
}

// SetsWith returns the sets for which any of some servers has any of some duties, in the order of their IDs.
func (s *State) SetsWith(servers []cluster.NodeID, duties Duty) (sets []*cluster.ShardSet) {
	concerned := map[cluster.NodeID]bool{}
	for _, id := range servers {
		if s.ShardsOn(id) > 0 {
			concerned[id] = true
		}
	}
	if len(concerned) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.p.ShardSets), func(set *cluster.ShardSet) bool {
		for id, d := range ShardDuties(set) {
			if concerned[id] && d.Has(duties) {
				return false
			}
		}
		return true
	})
}
