package matrix

import (
	"math/bits"
	"time"

	"causeway/internal/cluster"
)

// Row is one server's cells, as sets of gateways. Only the matrix changes it.
type Row struct {
	// Bad cells are cut or impaired in a fresh report from either end.
	Bad Bits
	// Damped cells are Bad, or were within the calm time.
	Damped Bits
	// Settled cells are Damped, and have been in trouble for a whole window: a report that arrived that late still
	// showed them Bad. The window starts the report's Lead before the cell was first Bad. So a blip never settles,
	// even if its reporter then falls silent, and a flapping cell settles and stays so.
	Settled Bits
	// Unknown cells are in no fresh report.
	Unknown Bits

	// up and bad are the cells in each end's newest report, however old.
	up, bad [2]Bits
	// episodes is by gateway, and means something only for Damped cells.
	episodes []episode
}

// episode is when a cell was first Bad, and when it last was.
type episode struct{ began, ended time.Duration }

// Rows returns the rows by server, as of the last Advance.
func (m *Matrix) Rows() []Row { return m.rows }

// Up returns the cells that are up in one end's newest report, however old.
func (r *Row) Up(end Side) Bits { return r.up[end] }

// Since returns when a Damped cell was first Bad.
func (r *Row) Since(gateway int) time.Duration { return r.episodes[gateway].began }

// vouched is when the node's newest report came, plus the time that it takes to notice trouble.
func (n *Node) vouched() time.Duration {
	if n.Report == nil {
		return 0
	}
	return n.At + min(n.Report.Lead, maxLead)
}

// grow makes room for new nodes, which old reports may already mention.
func (m *Matrix) grow() {
	m.rows = extend(m.rows, len(m.sides[Servers]))
	words := len(NewBits(len(m.sides[Gateways])))
	for i := range m.rows {
		r := &m.rows[i]
		for _, b := range []*Bits{&r.Bad, &r.Damped, &r.Settled, &r.Unknown, &r.up[0], &r.up[1], &r.bad[0], &r.bad[1]} {
			*b = extend(*b, words)
		}
	}
	for _, side := range m.sides {
		for _, n := range side {
			n.merged = nil
		}
	}
}

// Advance ages the reports and damps the cells. Every question is answered as
// of the last Advance, which verdict.Classifier does by itself.
func (m *Matrix) Advance(now time.Duration, s cluster.Settings) {
	before := m.now
	m.now = now
	m.merge()
	gateways := m.sides[Gateways]
	present, fresh := NewBits(len(gateways)), NewBits(len(gateways))
	heard := make([]time.Duration, len(gateways))
	for j, g := range gateways {
		present.Put(j, !g.Removed)
		fresh.Put(j, m.fresh(g))
		heard[j] = g.vouched()
	}
	for i, server := range m.sides[Servers] {
		r := &m.rows[i]
		for k, exists := range present {
			var own uint64
			if server.Removed {
				exists = 0
			} else if m.fresh(server) {
				own = exists
			}
			byServer, byGateway := r.bad[Servers][k]&own, r.bad[Gateways][k]&fresh[k]&exists
			bad := byServer | byGateway
			r.Unknown[k] = exists &^ (bad | r.up[Servers][k]&own | r.up[Gateways][k]&fresh[k])
			wasBad, wasDamped := r.Bad[k], r.Damped[k]
			r.Bad[k], r.Damped[k] = bad, wasDamped|bad
			if r.Damped[k] != 0 {
				r.episodes = extend(r.episodes, len(gateways))
			}
			// A cell that is both bad and settled needs no work.
			for w := r.Damped[k] &^ (bad & r.Settled[k]); w != 0; w &= w - 1 {
				bit, j := w&-w, k*64+bits.TrailingZeros64(w)
				e := &r.episodes[j]
				switch {
				case wasDamped&bit == 0:
					e.began = now
				case bad&bit != 0:
					due := e.began + s.Window
					if byServer&bit != 0 && server.vouched() >= due || byGateway&bit != 0 && heard[j] >= due {
						r.Settled[k] |= bit
					}
				case wasBad&bit != 0:
					e.ended = before
				case now-e.ended >= s.Calm:
					r.Damped[k] &^= bit
					r.Settled[k] &^= bit
				}
			}
		}
	}
}

// Forget drops the history of a node's cells: any trouble starts a new window.
func (m *Matrix) Forget(n *Node) {
	if n.Side == Servers {
		r := &m.rows[n.Index]
		clear(r.Damped)
		clear(r.Settled)
		return
	}
	for i := range m.rows {
		m.rows[i].Damped.Put(n.Index, false)
		m.rows[i].Settled.Put(n.Index, false)
	}
}
