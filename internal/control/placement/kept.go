package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A client that leaves a dead gateway for another, and one that has a connection at each, look the same to the log.
// But the first one's old gateway cannot say that it still has the connection. So a visit records how late it was
// known to be open. That only rises, so no other handshake can undo it, and it only makes the log slower to forget the visit.

// maxElsewhere bounds the questions of one handshake, however many connections share its tag. The rest are taken for open.
const maxElsewhere = 8

// opened returns the generation that the visit's connection first had.
func (v *visit) opened() cluster.Generation { return cmp.Or(v.First, v.Generation) }

// beside reports whether a connection came through the same gateway as this one, or was open at some time since this
// one opened. Then this one is not where its client went when its gateway died.
func (v *visit) beside(e visit) bool {
	return v.sharesGateway(e) || max(e.Generation, e.Seen) >= v.opened()
}

// noteKept takes note of which other connections of a new one's identity are still open. It returns those to ask about.
func (t *txn) noteKept(v *volume, q *wire.Register, granted cluster.Generation) (ask []cluster.Writer) {
	r, own := t.p.Rosters[v.Name], visit{Writer: q.Writer, First: granted}
	for i, e := range slices.Backward(r) {
		if e.Volume != v.ID || e.Socket || e.Is(q.Writer) || e.Identity != q.Writer.Identity || e.Untagged || t.lost(e) {
			continue
		}
		if slices.Contains(q.Open, e.Generation) {
			r[i].Seen = max(e.Seen, granted)
		}
		switch {
		case own.beside(r[i]):
		case len(ask) < maxElsewhere:
			ask = append(ask, e.Writer)
		default:
			r[i].Seen = granted
		}
	}
	return ask
}
