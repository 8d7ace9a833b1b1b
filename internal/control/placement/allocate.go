package placement

import (
	"cmp"
	"container/heap"
	"maps"
	"math/bits"
	"slices"

	"causeway/internal/cluster"
)

// Partnerships is how many other servers one server shares units with, where
// there is a choice. Each partner costs connections and probes; too few make a
// rebuild slow.
const Partnerships = 10

// Allocator chooses servers for copies. Only the leader runs it, and the log checks and stores its choices (placed.go),
// so it may change freely. It only reads the state, and counts what it has placed itself.
type Allocator struct {
	state *State
	// servers is a heap of those that may take copies, lightest first.
	servers candidates
	byID    []*candidate
	// partners replaces the index's for the servers that have been given new units.
	partners map[cluster.NodeID]map[cluster.NodeID]int
}

type candidate struct {
	*Node
	// trouble ranks servers that are a last resort.
	trouble int
	// room weighs the server's share, in MiB that are free.
	room   uint64
	copies int
	// surplus is as in Load.
	surplus int
	// tie scatters equal servers, so that partners are not all neighbours.
	tie      uint32
	position int
}

// NewAllocator returns an allocator. The hints may be nil.
func (s *State) NewAllocator(hints *Hints) *Allocator {
	if hints == nil {
		hints = &Hints{}
	}
	a := &Allocator{state: s, byID: make([]*candidate, len(s.p.Nodes)+1), partners: map[cluster.NodeID]map[cluster.NodeID]int{}}
	var largest int64
	for _, n := range s.p.Nodes {
		largest = max(largest, n.Capacity)
	}
	for _, n := range s.p.Nodes {
		if !n.Takes() {
			continue
		}
		c := &candidate{Node: n, copies: s.Load(n.ID).Copies, surplus: s.Load(n.ID).Surplus, tie: uint32(n.ID) * 2654435761, position: len(a.servers)}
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

// HasEveryServer reports whether the servers that may take copies are still those that it chooses among.
func (a *Allocator) HasEveryServer() bool {
	return !slices.ContainsFunc(a.state.p.Nodes, func(n *Node) bool {
		c := a.candidate(n.ID)
		return n.Takes() != (c != nil) || c != nil && c.Node != n
	})
}

func (a *Allocator) candidate(id cluster.NodeID) *candidate {
	if int(id) >= len(a.byID) {
		return nil
	}
	return a.byID[id]
}

// newUnit chooses a new unit's servers, the primary first, and counts them. They must span enough racks.
func (a *Allocator) newUnit(copies int) []cluster.NodeID {
	servers := []cluster.NodeID{a.servers[0].ID}
	a.count(servers[0])
	for len(servers) < copies {
		servers = append(servers, a.Partner(servers, nil))
	}
	// Every server should lead its share of its units.
	primary := slices.MinFunc(servers, func(x, y cluster.NodeID) int {
		return cmp.Or(cmp.Compare(a.byID[x].trouble, a.byID[y].trouble), cmp.Compare(a.byID[x].surplus, a.byID[y].surplus))
	})
	at := slices.Index(servers, primary)
	servers[0], servers[at] = primary, servers[0]

	a.byID[primary].surplus += copies
	for _, id := range servers {
		a.byID[id].surplus--
		if a.partners[id] == nil {
			a.partners[id] = maps.Clone(a.partnersOf(id))
		}
		for _, other := range servers {
			if other != id {
				a.partners[id][other]++
			}
		}
	}
	return servers
}

// partnersOf counts the units that a server shares with each other one.
func (a *Allocator) partnersOf(id cluster.NodeID) map[cluster.NodeID]int {
	if shared := a.partners[id]; shared != nil {
		return shared
	}
	return a.state.index.server(id).partners
}

// Partner chooses a server, in a rack of its own and among those that suit, to join the copies
// that stay. It counts the copy, or returns zero.
func (a *Allocator) Partner(stay []cluster.NodeID, suits func(*Node) bool) cluster.NodeID {
	var best bid
	consider := func(c *candidate) {
		if c == nil || a.state.InRack(stay, c.Rack) {
			return
		}
		b := a.bid(c, stay)
		if (best.candidate == nil || b.beats(best)) && (suits == nil || suits(c.Node)) {
			best = b
		}
	}
	shared := a.partnersOf(stay[0])
	for id := range shared { // the order is total, so the map's does not matter
		consider(a.candidate(id))
	}
	if best.candidate == nil || best.trouble > 0 || best.excess > 0 || len(shared) < Partnerships {
		for _, c := range a.servers {
			consider(c)
		}
	}
	if best.candidate == nil {
		return 0
	}
	a.count(best.ID)
	return best.ID
}

// bid is what it would cost to put a copy on a server.
type bid struct {
	*candidate
	// excess counts the new partnerships that it would bring to servers which have enough.
	excess int
	weight int
}

func (a *Allocator) bid(c *candidate, stay []cluster.NodeID) bid {
	b := bid{candidate: c}
	for _, id := range stay {
		shared := a.partnersOf(id)
		if shared[c.ID] == 0 && (len(shared) >= Partnerships || len(a.partnersOf(c.ID)) >= Partnerships+2) {
			b.excess++
		}
		// Units already shared count a little against a server. Otherwise servers that fill in step
		// would always choose each other, and each have only one partner.
		b.weight += 4*(c.copies+1) + shared[c.ID]
	}
	return b
}

// beats is the whole of the choice: a server in trouble is the last resort, then too many partners, and then the weight for its room decides.
func (b bid) beats(o bid) bool {
	return cmp.Or(cmp.Compare(b.trouble, o.trouble), cmp.Compare(b.excess, o.excess), b.compare(b.weight, o.candidate, o.weight)) < 0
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
