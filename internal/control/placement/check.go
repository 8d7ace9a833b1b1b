package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// Check reports the first broken invariant. It walks every record.
func (s *State) Check() error {
	for i, n := range s.p.Nodes {
		if n == nil || int(n.ID) != i+1 {
			return fmt.Errorf("node record %d is out of place", i+1)
		}
	}
	for _, v := range s.p.Verdicts {
		if !s.wellFormed(v.Verdict) {
			return fmt.Errorf("the verdict of epoch %d is malformed", v.Epoch)
		}
	}
	for _, d := range s.p.Decisions {
		if d == nil || d.Epoch > s.p.Epoch {
			return fmt.Errorf("a decision is not of an epoch up to %d", s.p.Epoch)
		}
	}
	var last cluster.VolumeID
	for _, v := range s.p.Volumes {
		if v == nil || v.ID <= last || !v.Layout().Valid() || len(v.Records) != v.Units() {
			return fmt.Errorf("the volume after %d is malformed", last)
		}
		last = v.ID
		for i, u := range v.Records {
			id := cluster.UnitOf(v.ID, i)
			if u == nil || u.ID != id {
				return fmt.Errorf("unit %s is out of place", id)
			}
			if fault := s.fault(u); fault != "" {
				return fmt.Errorf("unit %s %s", id, fault)
			}
		}
	}
	return s.checkArchives()
}

func (s *State) fault(u *Unit) string {
	for _, id := range append(holdersOf(&u.Unit), u.Retained()...) {
		if n := s.Node(id); n == nil || n.Role != cluster.Server || n.Removed {
			return "has a copy on something that is not a server"
		}
	}
	switch {
	case slices.ContainsFunc(u.Dropped, func(id cluster.NodeID) bool { return s.Node(id) == nil || u.Holds(id) }):
		return "lets a server delete that is unknown, or has a copy that is wanted"
	case slices.ContainsFunc(u.Closed, func(l KeptLog) bool { return s.Node(l.Server) == nil }):
		return "has a closed log on an unknown server"
	case u.Epoch > s.p.Epoch:
		return "is from the future"
	case u.CopyCount() > cluster.MaxCopies || u.FurtherCurrent < 0 || u.FurtherCurrent > len(u.Further) || u.Degraded && u.FurtherCurrent > 0:
		return "miscounts its copies"
	case !s.apart(u.Copies()):
		return "has two copies in one rack"
	case u.Lost && !u.Degraded:
		return "is lost with a current copy"
	case u.HasDeputy() && (!u.Degraded || s.Node(u.Deputy.Server) == nil || u.DeputyIs(u.Primary) && !u.Lost):
		return "has a deputy that cannot be one"
	case u.Target == 0:
		if u.Leaving != 0 || u.Paused {
			return "has a move with no target"
		}
	case u.Leaving == 0 && u.CopyCount() == cluster.MaxCopies:
		return "is getting a copy too many"
	case u.Leaving != 0 && !u.HasCopy(u.Leaving) || u.Target == u.Leaving:
		return "has a move that replaces no copy"
	case s.InRack(u.OtherCopies(u.Leaving), s.Node(u.Target).Rack):
		return "is moving into another copy's rack"
	}
	return ""
}

// apart reports whether each of some servers is in a rack of its own.
func (s *State) apart(servers []cluster.NodeID) bool {
	for i, id := range servers {
		if s.InRack(servers[:i], s.Node(id).Rack) {
			return false
		}
	}
	return true
}
