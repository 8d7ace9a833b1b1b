package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A node that was away while every manager was replaced has nobody left to watch. So a node that hears no leader
// asks its neighbours for their managers, and polls those that it lacks.
//
// A neighbour's list is only a hint. The handshake checks that a manager answers, and the view changes only by that manager's delta.

// seekEvery is how long a node goes without a leader before it asks a neighbour, and again before it asks the next.
const seekEvery = 10 * time.Second

func (m *Member) tellManagers(context.Context, cluster.Identity, struct{}) ([]cluster.Address, wire.Code) {
	if !m.HearsLeader() {
		return nil, wire.Busy
	}
	return m.View().Managers, wire.OK
}

// seekSuccessors runs until the member ends.
func (m *Member) seekSuccessors() {
	for turn := int(m.joined.ID); wait.Sleep(m.ctx, seekEvery); turn++ { // each starts elsewhere
		if !m.LostLeaderBefore(seekEvery) || m.View().Level < 9 {
			continue
		}
		neighbours := slices.DeleteFunc(slices.Clone(m.View().nodes), func(n *cluster.Node) bool {
			return n.Role == m.cfg.Self.Role || m.peer(n.Name).Cell() == cluster.Cut
		})
		if len(neighbours) > 0 {
			m.followManagersOf(neighbours[turn%len(neighbours)].Name)
		}
	}
}

func (m *Member) followManagersOf(neighbour string) {
	ctx, cancel := context.WithTimeout(m.ctx, seekEvery)
	defer cancel()
	managers, _ := link.Ask[struct{}, []cluster.Address](ctx, m.peer(neighbour), wire.KindManagers, struct{}{}) // the next turn asks another
	hinted := map[string]cluster.Address{}
	defer m.forgetUnlisted(hinted)
	var polling sync.WaitGroup
	defer polling.Wait()
	for _, a := range managers[:min(len(managers), maxOpen)] {
		if n := m.View().Named(a.Name); a.Role != cluster.Manager || m.View().hasManager(a.Name) || n != nil && !n.Removed {
			continue
		}
		hinted[a.Name] = a
		m.cfg.Link.Learn(a)
		polling.Go(func() {
			seen := cluster.Epoch(m.seen.Load())
			if d, _ := m.poll(ctx, a.Name, seen, false); d != nil {
				m.offer(ctx, d, seen)
			}
		})
	}
}
