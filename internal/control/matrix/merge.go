package matrix

import (
	"bytes"
	"slices"

	"causeway/internal/cluster"
)

// merge brings the rows up to the fresh reports whose cells have changed.
func (m *Matrix) merge() {
	changed := func(n *Node) bool {
		if !m.fresh(n) || n.merged != nil && bytes.Equal(n.merged, n.Report.Cells) {
			return false
		}
		n.merged = n.Report.Cells
		return true
	}
	for i, n := range m.sides[Servers] {
		if changed(n) {
			decode(n.merged, m.ids[Gateways], m.rows[i].up[Servers], m.rows[i].bad[Servers])
		}
	}
	words := (len(m.rows) + 63) / 64
	for k, group := range slices.Collect(slices.Chunk(m.sides[Gateways], 64)) {
		stale := false
		for _, n := range group {
			n.up, n.bad = extend(n.up, words), extend(n.bad, words)
			if changed(n) {
				decode(n.merged, m.ids[Servers], n.up, n.bad)
				stale = true
			}
		}
		// Columns become rows 64 by 64 at a time: setting single bits took most of a round.
		for w := 0; stale && w < words; w++ {
			var up, bad [64]uint64
			for j, n := range group {
				up[j], bad[j] = n.up[w], n.bad[w]
			}
			transpose(&up)
			transpose(&bad)
			for i := range min(64, len(m.rows)-w*64) {
				r := &m.rows[w*64+i]
				r.up[Gateways][k], r.bad[Gateways][k] = up[i], bad[i]
			}
		}
	}
}

var (
	isUp  = [4]uint64{cluster.Up: 1}
	isBad = [4]uint64{cluster.Cut: 1, cluster.Impaired: 1}
)

// decode sets up and bad to the positions in ids of the cells in those states.
func decode(cells cluster.Cells, ids []cluster.NodeID, up, bad Bits) {
	for k := range up {
		var u, b uint64
		for i, id := range ids[k*64 : min(len(ids), k*64+64)] {
			cell := cells.At(id) & 3
			u |= isUp[cell] << (i & 63)
			b |= isBad[cell] << (i & 63)
		}
		up[k], bad[k] = u, b
	}
}

// transpose swaps bit j of word i with bit i of word j, by swapping the
// off-diagonal quarters of ever smaller squares.
func transpose(a *[64]uint64) {
	for size, low := 32, uint64(1<<32-1); size > 0; size, low = size/2, low^low<<(size/2) {
		for i := range a {
			if i&size == 0 {
				swap := (a[i]>>size ^ a[i|size]) & low
				a[i] ^= swap << size
				a[i|size] ^= swap
			}
		}
	}
}
