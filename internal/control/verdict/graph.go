package verdict

import (
	"math/bits"
	"slices"

	"causeway/internal/control/matrix"
)

const (
	servers  = matrix.Servers
	gateways = matrix.Gateways
)

var sides = [2]matrix.Side{servers, gateways}

// nodeSet is some servers and some gateways.
type nodeSet [2]matrix.Bits

func (s nodeSet) has(n *matrix.Node) bool { return n != nil && s[n.Side].Has(n.Index) }

func (s nodeSet) empty() bool { return s[servers].Count()+s[gateways].Count() == 0 }

func (s nodeSet) clone() nodeSet { return nodeSet{slices.Clone(s[servers]), slices.Clone(s[gateways])} }

// where returns the members that pass a test.
func (s nodeSet) where(test func(side matrix.Side, i int) bool) nodeSet {
	var out nodeSet
	for _, side := range sides {
		out[side] = make(matrix.Bits, len(s[side]))
		for i := range s[side].All() {
			if test(side, i) {
				out[side].Put(i, true)
			}
		}
	}
	return out
}

func (s nodeSet) without(o nodeSet) nodeSet {
	out := s.clone()
	for _, side := range sides {
		for k := range out[side] {
			out[side][k] &^= o[side][k]
		}
	}
	return out
}

func (s nodeSet) common(o nodeSet) nodeSet { return s.without(s.without(o)) }

// graph is a set of cells that are taken as cut.
type graph struct {
	size     [2]int
	words    int // in a row
	cells    matrix.Bits
	machines machines
}

// fill makes g the cells that pick chooses, a word at a time, among some nodes.
func (g *graph) fill(m *matrix.Matrix, among nodeSet, pick func(r *matrix.Row, word int) uint64) {
	rows := m.Rows()
	g.machines = m.Machines()
	g.size, g.words = [2]int{len(rows), len(m.Side(gateways))}, len(among[gateways])
	g.cells = append(g.cells[:0], make(matrix.Bits, len(rows)*g.words)...)
	for i := range among[servers].All() {
		row := g.row(i)
		for k, mask := range among[gateways] {
			row[k] = pick(&rows[i], k) & mask
		}
	}
}

func (g *graph) row(server int) matrix.Bits { return g.cells[server*g.words:][:g.words] }

// cut reports whether the cell between two nodes of opposite sides is in g.
func (g *graph) cut(a, b *matrix.Node) bool {
	if a.Side == gateways {
		a, b = b, a
	}
	return g.row(a.Index).Has(b.Index)
}

// tally is a number for each node.
type tally [2][]int

// count returns how many of the given nodes each node is cut from. A gateway counts machines: it is cut
// from one if it is cut from any of the given servers there.
func (g *graph) count(from nodeSet) tally {
	t := tally{make([]int, g.size[servers]), make([]int, g.size[gateways])}
	// planes[k][p] holds bit p of the counts of 64 gateways, so adding a row is
	// a short carry chain for each word, however many of its cells are cut.
	planes := make([][32]uint64, g.words)
	for _, machine := range g.machines {
		for k, counted := range from[gateways] {
			var w uint64
			for _, i := range machine {
				cuts := g.cells[i*g.words+k]
				t[servers][i] += bits.OnesCount64(cuts & counted)
				if from[servers].Has(i) {
					w |= cuts
				}
			}
			for p := 0; w != 0; p++ {
				planes[k][p], w = planes[k][p]^w, planes[k][p]&w
			}
		}
	}
	for k := range planes {
		for p, w := range planes[k] {
			for ; w != 0; w &= w - 1 {
				t[gateways][k*64+bits.TrailingZeros64(w)] += 1 << p
			}
		}
	}
	return t
}
