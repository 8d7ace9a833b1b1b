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

// Fleet is the managers, servers and gateways that a node knows. It is never changed.
//
// Nodes of different roles all have links to each other. Those of one role stand
// on a ring, and each has links to its nearest, which are its buddies. The ring
// is ordered by a hash of the names, so buddies are spread over the racks, and
// anybody who has the list of nodes knows who has a link to whom.
// The servers of one machine stand evenly round the ring, so their buddies are on others.
type Fleet struct {
	names  []string
	rings  map[cluster.Role][]string
	places map[string]place
}

type place struct {
	role    cluster.Role
	at      int // on its ring
	machine cluster.Machine
	bay     Bay
}

// Bay is a node's number among those of its machine, from 0.
type Bay struct{ Index, Of int }

// NewFleet takes nodes in any order.
func NewFleet(nodes []cluster.Address) *Fleet {
	machines := map[cluster.Machine][]string{}
	for _, n := range nodes {
		machines[n.Machine()] = append(machines[n.Machine()], n.Name)
	}
	angles, bays := make(map[string]uint64, len(nodes)), make(map[string]Bay, len(nodes))
	for _, names := range machines {
		slices.Sort(names)
		sum := sha256.Sum256([]byte(names[0]))
		first, apart := binary.BigEndian.Uint64(sum[:]), math.MaxUint64/uint64(len(names))
		for i, name := range names {
			angles[name], bays[name] = first+uint64(i)*apart, Bay{i, len(names)}
		}
	}
	byAngle := func(a, b cluster.Address) int {
		return cmp.Or(cmp.Compare(angles[a.Name], angles[b.Name]), cmp.Compare(a.Name, b.Name))
	}
	f := &Fleet{rings: map[cluster.Role][]string{}, places: make(map[string]place, len(nodes))}
	for _, n := range slices.SortedFunc(slices.Values(nodes), byAngle) {
		f.places[n.Name] = place{n.Role, len(f.rings[n.Role]), n.Machine(), bays[n.Name]}
		f.names, f.rings[n.Role] = append(f.names, n.Name), append(f.rings[n.Role], n.Name)
	}
	return f
}

// Bay returns a node's.
func (f *Fleet) Bay(name string) Bay { return f.places[name].bay }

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

// Names returns a new list of all the nodes.
func (f *Fleet) Names() []string { return slices.Clone(f.names) }

// Spread is the time over which to spread work that every node may want to start at once.
func (f *Fleet) Spread() time.Duration { return time.Duration(f.Size()) * timing.PerNode }

// Buddies returns a new list of a node's buddies. Each of them has it as a buddy too.
func (f *Fleet) Buddies(name string) (names []string) {
	p, known := f.places[name]
	if !known {
		return nil
	}
	ring := f.rings[p.role]
	for i := range min(buddies, len(ring)-1) {
		step := i/2 + 1
		if i%2 == 1 {
			step = len(ring) - step
		}
		names = append(names, ring[(p.at+step)%len(ring)])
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
