package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
)

// leads matches a batch's units to their primaries. A stream reads a group's units in turn, so the server
// or machine that leads the most of them sets its pace: one that leads two of twelve halves it.
type leads struct {
	*Allocator
	// units have their primaries first, once they are in led.
	units [][]cluster.NodeID
	led   map[cluster.NodeID][]int
}

// choosePrimaries puts each unit's primary first. No server or machine leads more than its share of the batch, if that
// can be arranged. Within that, every server should lead its share of all its units.
func (a *Allocator) choosePrimaries(units [][]cluster.NodeID) {
	l := leads{a, units, map[cluster.NodeID][]int{}}
	for _, servers := range units {
		for _, id := range servers {
			a.byID[id].surplus--
		}
	}
	for unit := range units {
		if !l.match(unit, map[cluster.NodeID]bool{}) {
			l.give(unit, l.able(unit)[0])
		}
	}
}

// able returns a unit's servers that are in the least trouble, beginning with the one that is most short of leads.
func (l leads) able(unit int) []cluster.NodeID {
	ids := slices.SortedStableFunc(slices.Values(l.units[unit]), func(x, y cluster.NodeID) int {
		return cmp.Or(l.byID[x].trouble-l.byID[y].trouble, l.byID[x].surplus-l.byID[y].surplus)
	})
	least := l.byID[ids[0]].trouble
	return slices.DeleteFunc(ids, func(id cluster.NodeID) bool { return l.byID[id].trouble > least })
}

// match finds a unit a primary that is within its quota, if need be along an augmenting path.
func (l leads) match(unit int, seen map[cluster.NodeID]bool) bool {
	able := l.able(unit)
	for _, id := range able {
		if len(l.inTheWay(id)) == 0 {
			l.give(unit, id)
			return true
		}
	}
	for _, id := range able {
		untried := slices.DeleteFunc(l.inTheWay(id), func(c *candidate) bool { return seen[c.ID] })
		for _, c := range untried {
			seen[c.ID] = true
		}
		for _, c := range untried {
			if l.shed(c, seen) {
				l.give(unit, id)
				return true
			}
		}
	}
	return false
}

// inTheWay returns the servers of which one must lead a unit less before this one may lead another, if any must.
func (l leads) inTheWay(id cluster.NodeID) []*candidate {
	c, onMachine := l.byID[id], 0
	for _, each := range c.machine.servers {
		onMachine += len(l.led[each.ID])
	}
	switch {
	case len(l.led[id]) >= c.quota(len(l.units)):
		return []*candidate{c}
	case onMachine >= c.machine.quota(len(l.units)):
		return slices.Clone(c.machine.servers)
	}
	return nil
}

// shed finds another primary for one of the units that a server leads.
func (l leads) shed(c *candidate, seen map[cluster.NodeID]bool) bool {
	for i, unit := range l.led[c.ID] {
		if l.match(unit, seen) {
			l.led[c.ID] = slices.Delete(l.led[c.ID], i, i+1)
			c.surplus -= len(l.units[unit])
			return true
		}
	}
	return false
}

func (l leads) give(unit int, id cluster.NodeID) {
	servers := l.units[unit]
	at := slices.Index(servers, id)
	servers[0], servers[at] = id, servers[0]
	l.led[id] = append(l.led[id], unit)
	l.byID[id].surplus += len(servers)
}
