package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// Left is the best that remains of a unit without some servers, as far as the log knows. More is better.
type Left uint8

// What can be left.
const (
	// NothingLeft means that no listed copy remains.
	NothingLeft Left = iota
	// OldCopyLeft means that only copies remain which may lack acknowledged writes.
	OldCopyLeft
	// LogLeft means that the dropped copy and the deputy's log remain, which together have every acknowledged write.
	LogLeft
	// CurrentCopyLeft means that a copy with every acknowledged write remains.
	CurrentCopyLeft
)

// Gone says which servers to do without.
type Gone func(cluster.NodeID) bool

// NotWorking does without the servers that are down or have no working disk, and without some more.
func (s *State) NotWorking(also ...cluster.NodeID) Gone {
	return func(id cluster.NodeID) bool {
		n := s.Node(id)
		return n.Down || n.DiskLost || n.Removed || slices.Contains(also, id)
	}
}

// GivenUp does without the servers that an operator has removed or declared lost, and without some more. Any other may yet
// return. So may one that `recover` went on without, since that was for the sake of other units.
func (s *State) GivenUp(also ...cluster.NodeID) Gone {
	return func(id cluster.NodeID) bool {
		n := s.Node(id)
		return n.DeclaredLost() && !n.OnlyAbsent || n.Removed || slices.Contains(also, id)
	}
}

// DeclaredLost reports whether an operator has given up the server's disk since it last joined.
func (n *Node) DeclaredLost() bool { return n.DiskLost && (!n.Failed || n.Declared > n.Joined) }

// LeftWithout says what remains of the unit. It depends on the record alone, so only the copies can say whether a log fits.
func (u *Unit) LeftWithout(gone Gone) Left {
	var left Duty
	for id, d := range u.Duties() {
		if !gone(id) {
			left |= d
		}
	}
	switch {
	case left.Has(CurrentCopy) && !u.Lacking:
		return CurrentCopyLeft
	case u.hasLogWithout(gone) && !u.Deputy.MayBeShort:
		return LogLeft
	case left.Has(CurrentCopy | StaleCopy | SetAside | SourceCopy):
		return OldCopyLeft
	}
	return NothingLeft
}

func (u *Unit) hasLogWithout(gone Gone) bool {
	return u.MayRelieve(u.Secondary) && !gone(u.Secondary) && !gone(u.Deputy.Server)
}

// ShardsLeftWithout counts a set's shards that remain. The set can be read while they are as many as its code's Data.
func ShardsLeftWithout(set *cluster.ShardSet, gone Gone) (shards int) {
	for id, d := range ShardDuties(set) {
		if d == KeptShard && !gone(id) {
			shards++
		}
	}
	return shards
}

// worksWithout reports whether another server has a current copy, and nothing is known against it.
func (s *State) worksWithout(u *Unit, server cluster.NodeID) bool {
	return u.LeftWithout(s.NotWorking(server)) == CurrentCopyLeft
}

// Endangered returns the units of which some servers may have the last writes: no other working server has a current copy.
// They are in the order of their IDs.
func (s *State) Endangered(servers ...cluster.NodeID) []*Unit {
	gone, found := s.NotWorking(servers...), unitSet{}
	for _, id := range servers {
		for _, u := range s.UnitsWith(id, MayHaveLastWrites) {
			if u.LeftWithout(gone) < CurrentCopyLeft {
				found[u.ID] = u
			}
		}
	}
	return found.sorted()
}

// EndangeredArchives returns the finished archives that have a shard on some servers, and too few on other working ones.
func (s *State) EndangeredArchives(servers ...cluster.NodeID) []cluster.Archive {
	return s.ReadyArchives(s.UnreadableWithout(servers, s.NotWorking(servers...)))
}

// NeededLogs returns the units for which a server's log may yet serve: an operator has given up neither it nor the copy that would take it.
func (s *State) NeededLogs(server cluster.NodeID) []*Unit {
	return slices.DeleteFunc(s.UnitsWith(server, DeputyLog), func(u *Unit) bool { return !s.LogMayServe(u) })
}

// LogMayServe reports whether the unit's dropped copy and its deputy's log could stand in for its primary, now or on their return.
func (s *State) LogMayServe(u *Unit) bool { return u.hasLogWithout(s.GivenUp()) }

// LogToTake returns the log, live or closed, from which a server's copy may yet gain writes. It is nil if there is none.
func (s *State) LogToTake(u *Unit, taker cluster.NodeID) *cluster.Deputy {
	givenUp := s.GivenUp()
	mayTake := u.HasDeputy() && slices.Contains(u.LogTakers(), taker) && !givenUp(taker) && !givenUp(u.Deputy.Server)
	if closed := s.AwaitedLog(u, taker); closed != nil || !mayTake {
		return closed
	}
	return u.Deputy
}
