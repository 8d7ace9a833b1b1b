package route

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// buddies is how many nodes of its own role each node keeps a link to.
const buddies = 8

// Fleet is the managers, servers and gateways that a node knows. It is not safe for concurrent use.
//
// Nodes of different roles all have links to each other. Those of one role stand
// on a ring, and each has links to its nearest, which are its buddies. The ring
// is ordered by a hash of the names, so buddies are spread over the racks, and
// anybody who has the list of nodes knows who has a link to whom.
// The servers of one machine stand evenly round the ring, so their buddies are on others.
//
// A node's place depends only on the names on its machine, so a join moves no other machine's nodes.
type Fleet struct {
	names    []string                  // in ring order
	rings    map[cluster.Role][]string // in ring order
	places   map[string]place
	machines map[cluster.Machine][]string // sorted
	version  uint64
}

type place struct {
	role    cluster.Role
	angle   uint64 // orders the rings, and the name breaks a tie
	machine cluster.Machine
}

// NewFleet takes nodes in any order.
func NewFleet(nodes []cluster.Address) *Fleet {
	f := &Fleet{rings: map[cluster.Role][]string{}, places: map[string]place{}, machines: map[cluster.Machine][]string{}}
	f.Add(nodes...)
	return f
}

// Add adds nodes, or gives known ones their new role or machine.
func (f *Fleet) Add(nodes ...cluster.Address) {
	lifted := map[cluster.Machine]bool{}
	for _, n := range nodes {
		machine := n.Machine()
		if was, known := f.places[n.Name]; known && was.role == n.Role && was.machine == machine {
			continue
		}
		f.delete(n.Name, lifted)
		f.lift(machine, lifted)
		f.places[n.Name] = place{role: n.Role, machine: machine}
		f.machines[machine] = append(f.machines[machine], n.Name)
	}
	f.putBack(lifted)
}

// Remove removes a node, if it is known.
func (f *Fleet) Remove(name string) {
	lifted := map[cluster.Machine]bool{}
	f.delete(name, lifted)
	f.putBack(lifted)
}

// Version changes whenever a node joins, leaves or moves.
func (f *Fleet) Version() uint64 { return f.version }

func (f *Fleet) delete(name string, lifted map[cluster.Machine]bool) {
	p, known := f.places[name]
	if !known {
		return
	}
	f.lift(p.machine, lifted)
	f.machines[p.machine] = slices.DeleteFunc(f.machines[p.machine], func(other string) bool { return other == name })
	delete(f.places, name)
}

// lift takes a machine's nodes off the rings, unless it is among those lifted already.
func (f *Fleet) lift(machine cluster.Machine, lifted map[cluster.Machine]bool) {
	if lifted[machine] {
		return
	}
	lifted[machine] = true
	for _, name := range f.machines[machine] {
		role := f.places[name].role
		inAll, inRing := f.position(f.names, name), f.position(f.rings[role], name)
		f.names, f.rings[role] = slices.Delete(f.names, inAll, inAll+1), slices.Delete(f.rings[role], inRing, inRing+1)
	}
}

// putBack spaces the nodes of each lifted machine evenly round the rings.
func (f *Fleet) putBack(lifted map[cluster.Machine]bool) {
	for machine := range lifted {
		f.version++
		names := f.machines[machine]
		if len(names) == 0 {
			delete(f.machines, machine)
			continue
		}
		slices.Sort(names)
		sum := sha256.Sum256([]byte(names[0]))
		first, apart := binary.BigEndian.Uint64(sum[:]), math.MaxUint64/uint64(len(names))
		for i, name := range names {
			p := f.places[name]
			p.angle = first + uint64(i)*apart
			f.places[name] = p
			f.names = slices.Insert(f.names, f.position(f.names, name), name)
			f.rings[p.role] = slices.Insert(f.rings[p.role], f.position(f.rings[p.role], name), name)
		}
	}
}

// position returns where a known node is on a ring, or where it belongs.
func (f *Fleet) position(ring []string, name string) int {
	at, _ := slices.BinarySearchFunc(ring, f.places[name].angle, func(other string, angle uint64) int {
		return cmp.Or(cmp.Compare(f.places[other].angle, angle), cmp.Compare(other, name))
	})
	return at
}

// elsewhereFirst puts last the relays that share a machine, and so a cable, with either end of a link.
func (f *Fleet) elsewhereFirst(relays []string, ends ...string) []string {
	var elsewhere, beside []string
	for _, name := range relays {
		if slices.ContainsFunc(ends, func(end string) bool { return f.places[end].machine == f.places[name].machine }) {
			beside = append(beside, name)
		} else {
			elsewhere = append(elsewhere, name)
		}
	}
	return append(elsewhere, beside...)
}

// Size is the number of nodes, and at least 1.
func (f *Fleet) Size() int { return max(len(f.names), 1) }

// Count is the number of nodes with a role.
func (f *Fleet) Count(role cluster.Role) int { return len(f.rings[role]) }

// Names returns a new list of all the nodes.
func (f *Fleet) Names() []string { return slices.Clone(f.names) }

// Spread is the time over which to spread work that every node of a fleet may want to start at once.
func Spread(size int) time.Duration { return time.Duration(size) * timing.PerNode }

// Spread is that of this fleet's size.
func (f *Fleet) Spread() time.Duration { return Spread(f.Size()) }

// Buddies returns a new list of a node's buddies. Each of them has it as a buddy too.
func (f *Fleet) Buddies(name string) (names []string) {
	p, known := f.places[name]
	if !known {
		return nil
	}
	ring := f.rings[p.role]
	at := f.position(ring, name)
	for i := range min(buddies, len(ring)-1) {
		step := i/2 + 1
		if i%2 == 1 {
			step = len(ring) - step
		}
		names = append(names, ring[(at+step)%len(ring)])
	}
	return names
}

// across returns a role whose nodes have links to all those of the role given.
func across(role cluster.Role) cluster.Role {
	if role == cluster.Gateway {
		return cluster.Server
	}
	return cluster.Gateway
}
