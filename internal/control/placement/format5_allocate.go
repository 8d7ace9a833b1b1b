package placement

import (
	"cmp"
	"container/heap"
	"math/bits"

	"causeway/internal/cluster"
)

const partnerships5 = 10

// allocator5 chose the servers while an entry before format 6 was applied, and so must never change.
// It uses whole numbers only, so that every manager chooses alike.
type allocator5 struct {
	state *State
	// servers is a heap of those that may take copies, lightest first.
	servers candidates5
	byID    []*candidate5
}

type candidate5 struct {
	*Node
	// trouble ranks servers that are a last resort.
	trouble int
	// freeSpace weighs the server's share, in MiB that are free.
	freeSpace uint64
	copies    int
	// tie scatters equal servers, so that partners are not all neighbours.
	tie      uint32
	position int
}

// newAllocator5 returns an allocator. The hints may be nil.
func (s *State) newAllocator5(hints *Hints) *allocator5 {
	if hints == nil {
		hints = &Hints{}
	}
	a := &allocator5{state: s, byID: make([]*candidate5, len(s.p.Nodes)+1)}
	var largest int64
	for _, n := range s.p.Nodes {
		largest = max(largest, n.Capacity)
	}
	for _, n := range s.p.Nodes {
		if !n.Takes() {
			continue
		}
		c := &candidate5{Node: n, copies: s.Load(n.ID).Copies, tie: uint32(n.ID) * 2654435761, position: len(a.servers)}
		free := 100
		if int(n.ID) < len(hints.Fullness) {
			free = max(1, 100-int(hints.Fullness[n.ID]))
		}
		c.freeSpace = uint64(max(cmp.Or(n.Capacity, largest)>>20, 1)) * uint64(free)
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

func (a *allocator5) candidate(id cluster.NodeID) *candidate5 {
	if int(id) >= len(a.byID) {
		return nil
	}
	return a.byID[id]
}

// pair chooses a new unit's servers. The allocator must span racks.
func (a *allocator5) pair() (primary, secondary cluster.NodeID) {
	first := a.servers[0].ID
	a.count(first)
	second := a.partner(first, nil)
	// Every server should lead half of its units.
	lead := func(id cluster.NodeID) int { return 2*a.state.Load(id).Primaries - a.state.Load(id).Copies }
	if cmp.Or(cmp.Compare(a.byID[first].trouble, a.byID[second].trouble), cmp.Compare(lead(first), lead(second))) > 0 {
		return second, first
	}
	return first, second
}

// partner chooses a server, in another rack and among those that suit, to pair with the
// copy on the server stays. It counts the copy, or returns zero.
func (a *allocator5) partner(stays cluster.NodeID, suits func(*Node) bool) cluster.NodeID {
	rack, shared := a.state.Node(stays).Rack, a.state.index.server(stays).partners
	// A server that would gain a new partner, and has enough already, is a last
	// resort. It is still better than one in trouble.
	rank := func(c *candidate5) int {
		if shared[c.ID] == 0 && (len(shared) >= partnerships5 || len(a.state.index.server(c.ID).partners) >= partnerships5+2) {
			return 2*c.trouble + 1
		}
		return 2 * c.trouble
	}
	// Units already shared count a little against a server. Otherwise servers that fill in step
	// would always choose each other, and each have only one partner.
	weight := func(c *candidate5) int { return 4*(c.copies+1) + shared[c.ID] }
	var best *candidate5
	consider := func(c *candidate5) {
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
	if best == nil || best.trouble > 0 || len(shared) < partnerships5 {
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

func (a *allocator5) count(id cluster.NodeID) {
	c := a.byID[id]
	c.copies++
	heap.Fix(&a.servers, c.position)
}

// compare orders two servers by their weights per unit of room.
func (c *candidate5) compare(weight int, o *candidate5, oWeight int) int {
	cHi, cLo := bits.Mul64(uint64(weight), o.freeSpace)
	oHi, oLo := bits.Mul64(uint64(oWeight), c.freeSpace)
	return cmp.Or(cmp.Compare(cHi, oHi), cmp.Compare(cLo, oLo), cmp.Compare(c.tie, o.tie))
}

type candidates5 []*candidate5

func (h candidates5) Len() int { return len(h) }
func (h candidates5) Less(i, j int) bool {
	x, y := h[i], h[j]
	return cmp.Or(cmp.Compare(x.trouble, y.trouble), x.compare(x.copies+1, y, y.copies+1)) < 0
}
func (h candidates5) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i, j
}
func (h *candidates5) Push(any) { panic("placement: an allocator's servers are fixed") }
func (h *candidates5) Pop() any { panic("placement: an allocator's servers are fixed") }

func (a *allocator5) forNewUnit() []cluster.NodeID {
	primary, secondary := a.pair()
	return []cluster.NodeID{primary, secondary}
}

func (a *allocator5) forAccepted(u *Unit, accepted *Node) cluster.NodeID {
	return a.partner(accepted.ID, func(n *Node) bool { return u.QuarantinedOn(n.ID) == nil })
}
