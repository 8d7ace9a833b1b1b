package placement

import (
	"cmp"
	"container/heap"
	"math/bits"

	"causeway/internal/cluster"
)

// Partnerships is how many other servers one server shares units with, where
// there is a choice. Each partner costs connections and probes; too few make a
// rebuild slow.
const Partnerships = 10

// Allocator chooses servers for copies. It uses whole numbers only, so that
// every manager chooses alike. It is good until the state next changes from outside it.
type Allocator struct {
	state *State
	// servers is a heap of those that may take copies, lightest first.
	servers candidates
	byID    []*candidate
}

type candidate struct {
	*Node
	// trouble ranks servers that are a last resort.
	trouble int
	// room weighs the server's share, in MiB that are free.
	room   uint64
	copies int
	// tie scatters equal servers, so that partners are not all neighbours.
	tie      uint32
	position int
}

// NewAllocator returns an allocator. The hints may be nil.
func (s *State) NewAllocator(hints *Hints) *Allocator {
	if hints == nil {
		hints = &Hints{}
	}
	a := &Allocator{state: s, byID: make([]*candidate, len(s.p.Nodes)+1)}
	var largest int64
	for _, n := range s.p.Nodes {
		largest = max(largest, n.Capacity)
	}
	for _, n := range s.p.Nodes {
		if !n.Takes() {
			continue
		}
		c := &candidate{Node: n, copies: s.Load(n.ID).Copies, tie: uint32(n.ID) * 2654435761, position: len(a.servers)}
		free := 100
		if int(n.ID) < len(hints.Fullness) {
			free = max(1, 100-int(hints.Fullness[n.ID]))
		}
		c.room = uint64(max(cmp.Or(n.Capacity, largest)>>20, 1)) * uint64(free)
		if n.Held {
			c.trouble = 1
		}
		if 100-free >= s.p.Settings.FullPercent {
			c.trouble = 2
		}
		a.servers = append(a.servers, c)
		a.byID[n.ID] = c
	}
	mark := func(ids []cluster.NodeID, trouble int) {
		for _, id := range ids {
			if c := a.candidate(id); c != nil {
				c.trouble = max(c.trouble, trouble)
			}
		}
	}
	for _, n := range s.p.Nodes {
		mark(n.Avoid, 1)
	}
	mark(hints.Shun, 3)
	heap.Init(&a.servers)
	return a
}

func (a *Allocator) candidate(id cluster.NodeID) *candidate {
	if int(id) >= len(a.byID) {
		return nil
	}
	return a.byID[id]
}

// pair chooses a new unit's servers. The allocator must span racks.
func (a *Allocator) pair() (primary, secondary cluster.NodeID) {
	first := a.servers[0].ID
	a.count(first)
	second := a.Partner(first, nil)
	// Every server should lead half of its units.
	lead := func(id cluster.NodeID) int { return a.state.Load(id).Surplus() }
	if cmp.Or(cmp.Compare(a.byID[first].trouble, a.byID[second].trouble), cmp.Compare(lead(first), lead(second))) > 0 {
		return second, first
	}
	return first, second
}

// Partner chooses a server, in another rack and among those that suit, to pair with the
// copy on the server stays. It counts the copy, or returns zero.
func (a *Allocator) Partner(stays cluster.NodeID, suits func(*Node) bool) cluster.NodeID {
	rack, shared := a.state.Node(stays).Rack, a.state.index.server(stays).partners
	// A server that would gain a new partner, and has enough already, is a last
	// resort. It is still better than one in trouble.
	rank := func(c *candidate) int {
		if shared[c.ID] == 0 && (len(shared) >= Partnerships || len(a.state.index.server(c.ID).partners) >= Partnerships+2) {
			return 2*c.trouble + 1
		}
		return 2 * c.trouble
	}
	// Units already shared count a little against a server. Otherwise servers that fill in step
	// would always choose each other, and each have only one partner.
	weight := func(c *candidate) int { return 4*(c.copies+1) + shared[c.ID] }
	var best *candidate
	consider := func(c *candidate) {
		if c == nil || c.Rack == rack {
			return
		}
		if (best == nil || cmp.Or(cmp.Compare(rank(c), rank(best)), c.compare(weight(c), best, weight(best))) < 0) && (suits == nil || suits(c.Node)) {
			best = c
		}
	}
	for id := range shared { // the order is total, so the map's does not matter
		consider(a.candidate(id))
	}
	if best == nil || best.trouble > 0 || len(shared) < Partnerships {
		for _, c := range a.servers {
			consider(c)
		}
	}
	if best == nil {
		return 0
	}
	a.count(best.ID)
	return best.ID
}

func (a *Allocator) count(id cluster.NodeID) {
	c := a.byID[id]
	c.copies++
	heap.Fix(&a.servers, c.position)
}

// compare orders two servers by their weights per unit of room.
func (c *candidate) compare(weight int, o *candidate, oWeight int) int {
	cHi, cLo := bits.Mul64(uint64(weight), o.room)
	oHi, oLo := bits.Mul64(uint64(oWeight), c.room)
	return cmp.Or(cmp.Compare(cHi, oHi), cmp.Compare(cLo, oLo), cmp.Compare(c.tie, o.tie))
}

type candidates []*candidate

func (h candidates) Len() int { return len(h) }
func (h candidates) Less(i, j int) bool {
	x, y := h[i], h[j]
	return cmp.Or(cmp.Compare(x.trouble, y.trouble), x.compare(x.copies+1, y, y.copies+1)) < 0
}
func (h candidates) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i, j
}
func (h *candidates) Push(any) { panic("placement: an allocator's servers are fixed") }
func (h *candidates) Pop() any { panic("placement: an allocator's servers are fixed") }
