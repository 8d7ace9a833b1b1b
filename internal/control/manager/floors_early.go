package manager

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// A manager that is behind the log may be among the only witnesses of a write. It cannot yet tell whether the floor
// comes from a copy of the unit, and a made-up one would stop that. So it keeps the floor with its server's ID,
// and whichever manager first has both that and the floor's epoch judges it.

// maxEarlyFloors, for each server, is more than the units that one can hold.
const maxEarlyFloors = 1 << 16

// believed stands for the server of a floor that a gateway has brought, or that has been judged.
const believed cluster.NodeID = 0

// earlyFloor is of an epoch that the manager had yet to apply.
type earlyFloor struct {
	Server cluster.NodeID
	Floor  wire.Floor
}

// earlyFloors has the highest from each server for each unit.
type earlyFloors map[cluster.NodeID]map[cluster.UnitID]wire.Floor

func (es earlyFloors) add(e earlyFloor) {
	if es[e.Server] == nil {
		es[e.Server] = map[cluster.UnitID]wire.Floor{}
	}
	floors := es[e.Server]
	kept, replaces := floors[e.Floor.Unit]
	hasRoom := replaces || len(floors) < maxEarlyFloors || e.Server == believed && len(floors) < placement.MaxUnits
	if hasRoom && e.Floor.Head().Compare(kept.Head()) > 0 {
		floors[e.Floor.Unit] = e.Floor
	}
}

// list is in the order of the units.
func (es earlyFloors) list() (all []earlyFloor) {
	for server, floors := range es {
		for _, f := range floors {
			all = append(all, earlyFloor{server, f})
		}
	}
	slices.SortFunc(all, func(a, b earlyFloor) int {
		return cmp.Or(cmp.Compare(a.Floor.Unit, b.Floor.Unit), cmp.Compare(a.Server, b.Server))
	})
	return all
}

// judgeEarly returns the floors that a state can now take, and those for which it is still too far behind.
func judgeEarly(s *placement.State, all []earlyFloor) (taken []wire.Floor, stillEarly []earlyFloor) {
	for _, e := range all {
		switch {
		case e.Floor.Epoch > s.Epoch():
			stillEarly = append(stillEarly, e)
		case raises(s, e.Floor) && (e.Server == believed || s.Unit(e.Floor.Unit).HasCopy(e.Server)):
			taken = append(taken, e.Floor)
		}
	}
	return taken, stillEarly
}

// earlyPage returns about floorsPerEntry of a list, from a unit on. It ends with all of its last unit's.
func earlyPage(all []earlyFloor, first cluster.UnitID) []earlyFloor {
	from, _ := slices.BinarySearchFunc(all, first, func(e earlyFloor, id cluster.UnitID) int { return cmp.Compare(e.Floor.Unit, id) })
	to := min(from+floorsPerEntry, len(all))
	for to < len(all) && all[to].Floor.Unit == all[to-1].Floor.Unit {
		to++
	}
	return all[from:to]
}
