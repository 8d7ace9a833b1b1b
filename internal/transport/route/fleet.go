package route

import (
	"bytes"
	"crypto/sha256"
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
type Fleet struct {
	names  []string
	rings  map[cluster.Role][]string
	places map[string]place
}

type place struct {
	role cluster.Role
	at   int // on its ring
}

// NewFleet takes nodes in any order.
func NewFleet(nodes []cluster.Identity) *Fleet {
	hashes := make(map[string][]byte, len(nodes))
	for _, n := range nodes {
		sum := sha256.Sum256([]byte(n.Name))
		hashes[n.Name] = sum[:]
	}
	byHash := func(a, b cluster.Identity) int { return bytes.Compare(hashes[a.Name], hashes[b.Name]) }
	f := &Fleet{rings: map[cluster.Role][]string{}, places: make(map[string]place, len(nodes))}
	for _, n := range slices.SortedFunc(slices.Values(nodes), byHash) {
		f.places[n.Name] = place{n.Role, len(f.rings[n.Role])}
		f.names, f.rings[n.Role] = append(f.names, n.Name), append(f.rings[n.Role], n.Name)
	}
	return f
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
