package member

import (
	"context"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A gateway and a server that both reach the leader also reach each other, so `status` takes their reports for a route.
// But reports are small, and pass where a wrong MTU stops every request. Only a large call can tell, and one that does not
// pass blocks the connections that it tries, which reports and approvals need too. So a node makes one only when it has little
// to lose: at least half of its direct links to the other side have failed their padded probes.

const (
	lookForSmallEvery = 2 * time.Second
	// paddedWait allows for a search for a detour.
	paddedWait = 8 * time.Second
)

func (m *Member) lookForSmallOnly() {
	for was := false; wait.Sleep(m.ctx, lookForSmallEvery); {
		is := m.cutOff.Load()
		lasting := was && is // a new cut needs its detours first, and the call's handshake would delay them
		was = is
		m.smallOnly.Store(lasting && m.HearsLeader() && !m.largePacketsPass())
	}
}

// isCutOff reports whether the direct links to at least half of the other side's nodes are cut. Those that are down do not count.
func (m *Member) isCutOff(r *row) bool {
	v, all, cut := m.View(), 0, 0
	for i, p := range r.peers {
		if n := v.Node(r.ids[i]); n == nil || n.Down || n.Role == m.cfg.Self.Role {
			continue
		}
		all++
		if p.Cell() == cluster.Cut {
			cut++
		}
	}
	return cut > 0 && 2*cut >= all
}

func (m *Member) largePacketsPass() bool {
	ctx, cancel := context.WithTimeout(m.ctx, paddedWait)
	defer cancel()
	_, err := link.Ask[wire.Padded, wire.Padded](ctx, m.cfg.Link.Peer(*m.leader.Load(), link.Bulk), wire.KindPadded, wire.NewPadded())
	return err == nil
}
