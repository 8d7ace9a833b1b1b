package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A gateway and a server that both reach the leader also reach each other, so `status` takes their reports for a route.
// But reports are small, and pass where a wrong MTU stops every request. Only a large call to the other side can tell: the leader
// may be behind the same fault as this node. One that does not pass blocks the connections that it tries, which reports and approvals
// need too. So a node makes one only when it has little to lose: at least half of its direct links to the other side have failed
// their padded probes.

const (
	lookForSmallEvery = 2 * time.Second
	// paddedWait allows for a search for a detour.
	paddedWait = 8 * time.Second
)

// lookForSmallOnly calls one of the nodes that this one is cut from, and stays with it for as long as the calls fail.
func (m *Member) lookForSmallOnly() {
	var before []string
	var peer string
	for wait.Sleep(m.ctx, lookForSmallEvery) {
		cut := *m.cutFrom.Load()
		// A new cut needs its detours first, and the call's handshake would delay them.
		lasting := slices.DeleteFunc(before, func(name string) bool { return !slices.Contains(cut, name) })
		before = slices.Clone(cut)
		if len(lasting) == 0 || !m.HearsLeader() {
			m.smallOnly.Store(false)
			continue
		}
		if !m.smallOnly.Load() || !slices.Contains(lasting, peer) {
			peer = lasting[rand.N(len(lasting))]
		}
		m.smallOnly.Store(!m.largePacketsReach(peer))
	}
}

// mostlyCutFrom names the other side's nodes whose direct links are cut, if they are at least half. Those that are down do not count.
func (m *Member) mostlyCutFrom(r *row) (cut []string) {
	v, all := m.View(), 0
	for i, p := range r.peers {
		n := v.Node(r.ids[i])
		if n == nil || n.Down || n.Role == m.cfg.Self.Role {
			continue
		}
		all++
		if p.Cell() == cluster.Cut {
			cut = append(cut, n.Name)
		}
	}
	if 2*len(cut) < all {
		return nil
	}
	return cut
}

func (m *Member) largePacketsReach(name string) bool {
	ctx, cancel := context.WithTimeout(m.ctx, paddedWait)
	defer cancel()
	_, err := link.Ask[wire.Padded, wire.Padded](ctx, m.cfg.Link.Peer(name, link.Bulk), wire.KindPadded, wire.NewPadded())
	return err == nil
}

func answerPadded(context.Context, cluster.Identity, wire.Padded) (wire.Padded, wire.Code) {
	return wire.NewPadded(), wire.OK
}
