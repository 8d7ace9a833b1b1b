package placement

import (
	"cmp"
	"container/heap"
	"maps"
	"math"
	"slices"

	"causeway/internal/cluster"
)

const (
	// Partnerships is how many other servers one server shares units with, where there is a choice. Each partner costs
	// a link, and is one more whose death beside the server's loses data. But partners send a rebuild: of 12 TB, each
	// of 40 has 300 GB, which one disk reads in under half an hour.
	Partnerships = 40
	// leastBatch is the fewest copies of which a server is allowed its share.
	leastBatch = 24
	// shareSlack keeps a server whose share is barely above a whole number from getting one more.
	shareSlack = 0.1
	// neighbourWeight is what a unit counts for that is shared with another server of the same machine, and so takes
	// its port but not its disk. It counts at both ends, so at a half or more nothing would spread units over disks.
	neighbourWeight = 0.3
)

// Allocator chooses servers for copies. Only the leader runs it, and the log checks and stores its choices (placed.go),
// so it may change freely. It only reads the state, and counts what it has placed itself.
//
// It takes the server with the fewest bytes promised for its free room. Alone, that would give a new server a copy of
// everything until it had caught up. So copies are placed in batches: one group of a volume's units, or the moves
// that run together. No server or machine gets more than its share of a batch while another can take the copy.
type Allocator struct {
	state *State
	// servers is a heap of those that may take copies, the best first.
	servers candidates
	byID    []*candidate
	// partners replaces the index's for the servers that have been given new units.
	partners map[cluster.NodeID]map[cluster.NodeID]int
	// batch is how many copies the present batch is to have, and placed how many it has.
	batch, placed int
	newest        newest
}

type candidate struct {
	*Node
	// trouble ranks servers that are a last resort.
	trouble int
	// freeSpace is its free bytes.
	freeSpace float64
	promised  int64
	allotment
	machine *machine
	// rounds is how often it, or its machine, has had its share of the present batch.
	rounds int
	// newest counts its copies among the newest, and sated is 1 if that is enough. Moves heed neither.
	newest, sated int
	// fill is what it would be promised for each free byte, with one more copy of the batch.
	fill float64
	// surplus is as in Load.
	surplus int
	// tie scatters equal servers, so that partners are not all neighbours.
	tie      uint32
	position int
}

// machine is the candidates that share a port.
type machine struct {
	allotment
	servers []*candidate
}

// allotment is what a server or a machine is due, and has had.
type allotment struct {
	// share is its part of the free bytes of all servers that are not in trouble.
	share float64
	// taken counts its copies in the present batch.
	taken int
}

// quota returns its share of so many things, rounded up.
func (c *allotment) quota(of int) int { return max(1, int(math.Ceil(c.share*float64(of)-shareSlack))) }

// NewAllocator returns an allocator, whose first batch has the moves that run. The hints may be nil.
func (s *State) NewAllocator(hints *Hints) *Allocator {
	if hints == nil {
		hints = &Hints{}
	}
	a := &Allocator{state: s, byID: make([]*candidate, len(s.p.Nodes)+1), partners: map[cluster.NodeID]map[cluster.NodeID]int{},
		batch: leastBatch}
	machines := map[cluster.Machine]*machine{}
	var largest int64
	for _, n := range s.p.Nodes {
		largest = max(largest, n.Capacity)
	}
	for _, n := range s.p.Nodes {
		if !n.Takes() {
			continue
		}
		load := s.Load(n.ID)
		c := &candidate{Node: n, promised: load.Bytes, surplus: load.Surplus, tie: uint32(n.ID) * 2654435761, position: len(a.servers)}
		free := 100
		if int(n.ID) < len(hints.Fullness) {
			free = max(1, 100-int(hints.Fullness[n.ID]))
		}
		c.freeSpace = float64(cmp.Or(n.Capacity, largest, 1)) * float64(free) / 100
		if n.Held {
			c.trouble = 1
		}
		if 100-free >= s.p.Settings.FullPercent {
			c.trouble = 2
		}
		if machines[n.Machine()] == nil {
			machines[n.Machine()] = &machine{}
		}
		c.machine = machines[n.Machine()]
		c.machine.servers = append(c.machine.servers, c)
		a.servers = append(a.servers, c)
		a.byID[n.ID] = c
	}
	for _, n := range s.p.Nodes {
		a.mark(n.Avoid, 1)
	}
	a.mark(hints.Shun, 3)
	a.shareOut()
	for _, u := range s.index.moves {
		if c := a.candidate(u.Target); c != nil && !u.Paused {
			c.taken++
			c.machine.taken++
			a.placed++
		}
	}
	return a
}

func (a *Allocator) mark(ids []cluster.NodeID, trouble int) {
	for _, id := range ids {
		if c := a.candidate(id); c != nil {
			c.trouble = max(c.trouble, trouble)
		}
	}
}

func (a *Allocator) shareOut() {
	var sound, all float64
	for _, c := range a.servers {
		all += c.freeSpace
		if c.trouble == 0 {
			sound += c.freeSpace
		}
	}
	for _, c := range a.servers {
		c.share = c.freeSpace / cmp.Or(sound, all)
		c.machine.share += c.share
	}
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

// newUnits chooses the servers for a batch of new units of these sizes, each one's primary first, and counts them.
// It returns nil if the servers no longer span enough racks.
func (a *Allocator) newUnits(sizes []int64, copies int) [][]cluster.NodeID {
	a.batch, a.placed = len(sizes)*copies, 0
	a.beginNewest()
	for _, c := range a.servers {
		c.taken, c.machine.taken = 0, 0
		a.rank(c, sizes[0])
	}
	heap.Init(&a.servers)
	units := make([][]cluster.NodeID, len(sizes))
	for i, size := range sizes {
		units[i] = []cluster.NodeID{a.servers[0].ID}
		a.count(a.servers[0], size)
		for len(units[i]) < copies {
			partner := a.Partner(units[i], size, nil)
			if partner == 0 {
				return nil
			}
			units[i] = append(units[i], partner)
		}
		a.pair(units[i])
		for _, id := range units[i] {
			a.newest.add(a.candidate(id))
		}
	}
	a.choosePrimaries(units)
	return units
}

// pair counts a unit that some servers are to share.
func (a *Allocator) pair(servers []cluster.NodeID) {
	for _, id := range servers {
		if a.partners[id] == nil {
			a.partners[id] = maps.Clone(a.partnersOf(id))
		}
		for _, other := range servers {
			if other != id {
				a.partners[id][other]++
			}
		}
	}
}

// partnersOf counts the units that a server shares with each other one.
func (a *Allocator) partnersOf(id cluster.NodeID) map[cluster.NodeID]int {
	if shared := a.partners[id]; shared != nil {
		return shared
	}
	return a.state.index.server(id).partners
}

// Partner chooses a server, in a rack of its own and among those that suit, to join the copies
// that stay of a unit with so many bytes promised. It counts the copy, or returns zero.
func (a *Allocator) Partner(stay []cluster.NodeID, size int64, suits func(*Node) bool) cluster.NodeID {
	var best bid
	consider := func(c *candidate) {
		if c == nil || a.state.InRack(stay, c.Rack) {
			return
		}
		b := a.bid(c, stay, size)
		if (best.candidate == nil || b.beats(best)) && (suits == nil || suits(c.Node)) {
			best = b
		}
	}
	shared := a.partnersOf(stay[0])
	for id := range shared { // the order is total, so the map's does not matter
		consider(a.candidate(id))
	}
	if best.candidate == nil || best.trouble+best.rounds+best.excess > 0 || len(shared) < Partnerships {
		for _, c := range a.servers {
			consider(c)
		}
	}
	if best.candidate == nil {
		return 0
	}
	a.count(best.candidate, size)
	return best.ID
}

// bid is what it would cost to put a copy on a server. Its rounds and fill are the candidate's, for this copy.
type bid struct {
	*candidate
	rounds int
	// excess counts the new partnerships that it would bring to servers which have enough.
	excess int
	fill   float64
}

// bid is the one place that weighs a server against the copies that stay.
func (a *Allocator) bid(c *candidate, stay []cluster.NodeID, size int64) bid {
	b, together := bid{candidate: c, rounds: a.rounds(c)}, 0.0
	for _, id := range stay {
		shared := a.partnersOf(id)
		units := shared[c.ID]
		if units == 0 && (len(shared) >= Partnerships || len(a.partnersOf(c.ID)) >= Partnerships+2) {
			b.excess++
		}
		beside := c.besides(shared) + a.candidate(id).besides(a.partnersOf(c.ID))
		together += float64(units) + float64(beside)*neighbourWeight
	}
	// Each unit that is shared already counts as half a copy more. Otherwise servers that fill in step
	// would always choose each other, and one of them would send most of the other's rebuild.
	b.fill = (float64(c.promised) + float64(size)*(1+together/2)) / c.freeSpace
	return b
}

// besides sums the units that some server shares with the others on this one's machine. This one may be nil.
func (c *candidate) besides(shared map[cluster.NodeID]int) (units int) {
	if c == nil {
		return 0
	}
	for _, other := range c.machine.servers {
		if other != c {
			units += shared[other.ID]
		}
	}
	return units
}

// beats is the whole of the choice: a server in trouble is the last resort, then one that has had its share of
// the batch, then too many partners, then one that has had enough of the newest copies, and then the fill decides.
func (b bid) beats(o bid) bool {
	return cmp.Or(b.trouble-o.trouble, b.rounds-o.rounds, b.excess-o.excess, b.sated-o.sated,
		cmp.Compare(b.fill, o.fill), cmp.Compare(b.tie, o.tie)) < 0
}

func (a *Allocator) rounds(c *candidate) int {
	batch := max(a.batch, a.placed+1)
	return max(c.taken/c.quota(batch), c.machine.taken/c.machine.quota(batch))
}

func (a *Allocator) rank(c *candidate, size int64) {
	c.rounds, c.fill = a.rounds(c), float64(c.promised+size)/c.freeSpace
}

func (a *Allocator) count(c *candidate, size int64) {
	c.promised += size
	c.taken++
	c.machine.taken++
	a.placed++
	for _, each := range c.machine.servers {
		a.rank(each, size)
		heap.Fix(&a.servers, each.position)
	}
}

type candidates []*candidate

func (h candidates) Len() int { return len(h) }
func (h candidates) Less(i, j int) bool {
	x, y := h[i], h[j]
	return bid{candidate: x, rounds: x.rounds, fill: x.fill}.beats(bid{candidate: y, rounds: y.rounds, fill: y.fill})
}
func (h candidates) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i, j
}
func (h *candidates) Push(any) { panic("placement: an allocator's servers are fixed") }
func (h *candidates) Pop() any { panic("placement: an allocator's servers are fixed") }
