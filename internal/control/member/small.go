package member

import (
	"context"
	"math/rand/v2"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A gateway and a server that both reach the leader also reach each other, so `status` takes their reports for a route.
// But reports are small, and pass where a wrong MTU stops every request. Only a large call can tell, and one that does not
// pass blocks the connections that it tries, which reports and approvals need too. So a node makes one only when it has little
// to lose: every direct link to the other side has failed its padded probes, and one of them still accepts connections.

const (
	lookForSmallEvery = 2 * time.Second
	// paddedWait allows for a search for a detour.
	paddedWait = 8 * time.Second
)

func (m *Member) lookForSmallOnly() {
	for wait.Sleep(m.ctx, lookForSmallEvery) {
		cut := *m.cutOff.Load()
		suspect := len(cut) > 0 && m.HearsLeader() && (m.smallOnly.Load() || m.accepts(cut[rand.IntN(len(cut))]))
		m.smallOnly.Store(suspect && !m.largePacketsPass())
	}
}

// cutOffFrom returns the other side's nodes that are not down, if the direct link to each is cut.
func (m *Member) cutOffFrom(r *row) (cut []*link.Peer) {
	v := m.View()
	for i, p := range r.peers {
		switch n := v.Node(r.ids[i]); {
		case n == nil || n.Down || n.Role == m.cfg.Self.Role:
		case p.Cell() != cluster.Cut:
			return nil
		default:
			cut = append(cut, p)
		}
	}
	return cut
}

func (m *Member) accepts(p *link.Peer) bool {
	ctx, cancel := context.WithTimeout(m.ctx, timing.Retry)
	defer cancel()
	return p.Listens(ctx)
}

func (m *Member) largePacketsPass() bool {
	ctx, cancel := context.WithTimeout(m.ctx, paddedWait)
	defer cancel()
	_, err := link.Ask[wire.Padded, wire.Padded](ctx, m.cfg.Link.Peer(*m.leader.Load(), link.Bulk), wire.KindPadded, wire.NewPadded())
	return err == nil
}
