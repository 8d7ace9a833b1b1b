package verdict

import (
	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// Many returns how many of the live machines, or gateways, are "many".
func Many(live int, s cluster.Settings) int {
	return max(1, s.ManyMin, min(s.ManyMax, (live*s.ManyPercent+99)/100))
}

// Brake returns how many of the live machines, or gateways, may be blamed at once: a tenth
// of them or one, but fewer than many, and never the last.
func Brake(live int, s cluster.Settings) int {
	return min(max(1, min(live/10, Many(live, s)-1)), max(0, live-1))
}

// fleet is the nodes that are judged, and the thresholds that follow from them.
type fleet struct {
	nodes    [2][]*matrix.Node
	machines machines
	// live leaves out the nodes that are removed or down.
	live nodeSet
	// many is how many nodes a node of each side must miss; brake is how many of
	// that side may be blamed. Servers count by their machines.
	many, brake [2]int
}

func newFleet(m *matrix.Matrix, live nodeSet, s cluster.Settings) *fleet {
	f := &fleet{live: live, machines: m.Machines()}
	for _, side := range sides {
		f.nodes[side] = m.Side(side)
		f.many[side] = Many(f.size(live, side.Other()), s)
		f.brake[side] = Brake(f.size(live, side), s)
	}
	return f
}

// shape is the faults that one set of cuts shows, with no regard to
// time. docs/verdicts.md has the rules as a table.
type shape struct {
	*graph
	// misses counts each node's cuts, and shared those whose far end is not well connected.
	misses, shared tally
	// heavy nodes miss many.
	heavy nodeSet
	// blamed nodes get a server or gateway verdict.
	blamed nodeSet
	// braked nodes would be blamed, if there were fewer of them.
	braked nodeSet
	// block nodes miss many, but no single node's fault explains it: neither their own nor another's.
	block nodeSet
	// core nodes miss many within their block and few outside it. The rest of the block is its edge.
	core nodeSet
	// held nodes, the block and those that it draws in, are the ambiguous verdict.
	held nodeSet
}

// alone reports whether a node is at fault by itself: it misses many nodes that
// are otherwise well connected, and those are most of what it misses.
func (f *fleet) alone(side matrix.Side, own, shared int) bool {
	return own >= f.many[side] && own > shared
}

func (f *fleet) shapeOf(g *graph) *shape {
	s := f.shapeOfHeavy(g)
	f.holdSpeckledRacks(s)
	return s
}

// holdSpeckledRacks holds each rack of which many servers, and most, miss several gateways that are otherwise well connected.
// That is all that shows of outages too brief for a sweep, since only the busy links meet each one. It changes nobody's blame.
func (f *fleet) holdSpeckledRacks(s *shape) {
	const several = 2
	unblamed, light := f.live.without(s.blamed), f.live.without(s.heavy)
	missing := func(misses tally) nodeSet {
		return unblamed.where(func(side matrix.Side, i int) bool { return side == servers && misses[side][i] >= several })
	}
	if f.size(missing(s.misses), servers) < f.many[gateways] {
		return
	}
	toLight := s.count(light)
	inRack, rackSize := f.byRack(missing(toLight)), f.byRack(f.live)
	speckled := unblamed.where(func(side matrix.Side, i int) bool {
		rack := f.nodes[side][i].Rack
		return side == servers && toLight[side][i] > 0 && inRack[rack] >= f.many[gateways] && 2*inRack[rack] > rackSize[rack]
	})
	toSpeckled := s.count(speckled)
	s.held = f.live.where(func(side matrix.Side, i int) bool {
		return s.held[side].Has(i) || speckled[side].Has(i) || light[side].Has(i) && toSpeckled[side][i] > 0
	})
}

// shapeOfHeavy finds what follows from the nodes that miss many.
func (f *fleet) shapeOfHeavy(g *graph) *shape {
	s := &shape{graph: g, misses: g.count(f.live)}
	s.heavy = f.live.where(func(side matrix.Side, i int) bool { return s.misses[side][i] >= f.many[side] })
	if s.heavy.empty() {
		s.blamed, s.braked, s.block, s.core, s.held = s.heavy, s.heavy, s.heavy, s.heavy, s.heavy
		s.shared = tally{make([]int, g.size[servers]), make([]int, g.size[gateways])}
		return s
	}
	s.shared = g.count(f.withNeighbours(s.heavy))
	own := func(side matrix.Side, i int) int { return s.misses[side][i] - s.shared[side][i] }
	alone := s.heavy.where(func(side matrix.Side, i int) bool { return f.alone(side, own(side, i), s.shared[side][i]) })
	s.braked = f.overBrakes(alone)
	alone = alone.without(s.braked)

	// One faulty server and one faulty gateway may coincide by chance. A node
	// that misses more such nodes is the start of a block.
	toAlone := g.count(alone)
	alone = alone.where(func(side matrix.Side, i int) bool { return toAlone[side][i] <= 1 })
	// The other heavy nodes are in a block, unless they miss many only by
	// counting one node that is at fault by itself.
	s.block = s.heavy.without(alone).where(func(side matrix.Side, i int) bool {
		return s.misses[side][i] > f.many[side] || toAlone[side][i] != 1
	})
	// A node in a block's core may have a few other cuts, which stay faults of their own. But a node at its edge may
	// be all that has been seen so far of a larger block. So every node that it misses is held too, even one that
	// seemed to be at fault by itself, and so is every node which that one misses.
	toBlock := g.count(s.block)
	edge := s.block.where(func(side matrix.Side, i int) bool {
		return toBlock[side][i] < f.many[side] || own(side, i) >= f.many[side]
	})
	s.core = s.block.without(edge)
	toEdge := g.count(edge)
	s.blamed = alone.where(func(side matrix.Side, i int) bool { return toEdge[side][i] == 0 })
	toDrawnIn := g.count(alone.without(s.blamed))
	s.held = f.live.without(s.blamed).where(func(side matrix.Side, i int) bool {
		return s.block[side].Has(i) || toEdge[side][i]+toDrawnIn[side][i] > 0 || s.heavy[side].Has(i) && toBlock[side][i] > 0
	})
	return s
}

// overBrakes returns those of the nodes that are too many to blame: all on a
// side that is over its brake, and two or more machines that are half a rack.
func (f *fleet) overBrakes(nodes nodeSet) nodeSet {
	count := [2]int{f.size(nodes, servers), f.size(nodes, gateways)}
	var inRack, rackSize map[string]int
	if count[servers] > 1 {
		inRack, rackSize = f.byRack(nodes), f.byRack(f.live)
	}
	return nodes.where(func(side matrix.Side, i int) bool {
		rack := f.nodes[side][i].Rack
		return count[side] > f.brake[side] || side == servers && inRack[rack] > 1 && 2*inRack[rack] >= rackSize[rack]
	})
}

// link reports whether a cell is cut, and no wider verdict accounts for it.
func (s *shape) link(server, gateway *matrix.Node) bool {
	return s.cut(server, gateway) && !s.blamed.has(server) && !s.blamed.has(gateway) &&
		(!s.held.has(server) || !s.held.has(gateway))
}

// links calls f for each link fault.
func (s *shape) links(f func(server, gateway int)) {
	row := make(matrix.Bits, s.words)
	for i, misses := range s.misses[servers] {
		if misses == 0 || s.blamed[servers].Has(i) {
			continue
		}
		for k, w := range s.row(i) {
			row[k] = w &^ s.blamed[gateways][k]
			if s.held[servers].Has(i) {
				row[k] &^= s.held[gateways][k]
			}
		}
		for j := range row.All() {
			f(i, j)
		}
	}
}
