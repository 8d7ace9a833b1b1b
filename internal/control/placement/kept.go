package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// maxElsewhere bounds the questions of one handshake, however many connections share its tag.
const maxElsewhere = 8

// noteKept takes note of which other connections of a new one's identity are still open. It returns those to ask about.
//
// A client that leaves a dead gateway for another, and one that has a connection at each, look the same to the log.
// But the first one's old gateway cannot say that it still has the connection. A mark only makes the log slower to forget a visit.
func (t *txn) noteKept(v *volume, q *wire.Register, repeated bool) (ask []cluster.Writer) {
	r, own := t.p.Rosters[v.Name], visit{Writer: q.Writer}
	for i, e := range slices.Backward(r) {
		if e.Volume != v.ID || e.Socket || e.Is(q.Writer) || e.Identity != q.Writer.Identity || e.Untagged || t.lost(e) {
			continue
		}
		r[i].Kept = repeated && e.Kept || slices.Contains(q.Open, e.Generation)
		if !r[i].Kept && !own.sharesGateway(e) && len(ask) < maxElsewhere {
			ask = append(ask, e.Writer)
		}
	}
	return ask
}
