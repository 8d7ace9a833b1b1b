package manager

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
)

// acknowledgements holds the epoch up to which each node is known to lack nothing.
type acknowledgements struct {
	mu     sync.Mutex
	epochs map[cluster.NodeID]cluster.Epoch
	// One broadcast for each node, so that hundreds of waiters do not all wake for every one.
	rose map[cluster.NodeID]*wait.Broadcast

	demands demands
}

// demands has, for each node, the last epoch that somebody has waited for it to apply. Its watch does not hold that back.
type demands struct{ byNode sync.Map }

type demand struct {
	epoch atomic.Uint64
	rose  wait.Broadcast
}

func (d *demands) on(id cluster.NodeID) *demand {
	found, ok := d.byNode.Load(id)
	if !ok {
		found, _ = d.byNode.LoadOrStore(id, &demand{})
	}
	return found.(*demand)
}

func (d *demand) raise(e cluster.Epoch) {
	for old := d.epoch.Load(); old < uint64(e); old = d.epoch.Load() {
		if d.epoch.CompareAndSwap(old, uint64(e)) {
			d.rose.Fire()
		}
	}
}

func (d *demand) exceeds(e cluster.Epoch) bool { return d.epoch.Load() > uint64(e) }

func (a *acknowledgements) record(id cluster.NodeID, e cluster.Epoch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.epochs == nil {
		a.epochs = map[cluster.NodeID]cluster.Epoch{}
	}
	if e > a.epochs[id] {
		a.epochs[id] = e
		if s := a.rose[id]; s != nil {
			s.Fire()
		}
	}
}

func (a *acknowledgements) of(id cluster.NodeID) cluster.Epoch {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epochs[id]
}

// lacks returns nil if a node has an epoch, or else a channel that closes when it may have.
func (a *acknowledgements) lacks(id cluster.NodeID, e cluster.Epoch) <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.epochs[id] >= e {
		return nil
	}
	if a.rose == nil {
		a.rose = map[cluster.NodeID]*wait.Broadcast{}
	}
	if a.rose[id] == nil {
		a.rose[id] = &wait.Broadcast{}
	}
	return a.rose[id].Next()
}

// Unheard waits until every node of some roles has applied the epoch, is down, or has not reported
// for matrix.MaxAge. Any manager can tell. It returns those that still lack the epoch, in order.
func (m *Manager) Unheard(ctx context.Context, epoch cluster.Epoch, roles ...cluster.Role) (names []string) {
	var nodes []cluster.Node
	m.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if slices.Contains(roles, n.Role) && !n.Removed {
				nodes = append(nodes, n.Node)
			}
		}
	})
	asked := m.now()
	for _, n := range nodes {
		if !n.Down {
			m.awaitNode(ctx, n.ID, epoch, asked)
		}
	}
	for _, n := range nodes {
		if m.applied.lacks(n.ID, epoch) != nil {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return names
}

// UnheardUnlessDown waits until every gateway has applied the epoch or is down, and returns the others, in order.
// A pause in its reports does not show that a gateway is gone: they wait behind the news, if its port is narrow.
func (m *Manager) UnheardUnlessDown(ctx context.Context, epoch cluster.Epoch) []string {
	const lookEvery = 50 * time.Millisecond
	for {
		var names []string
		m.View(func(s *placement.State) {
			for _, n := range m.lacking(s, cluster.Gateway, epoch) {
				if !n.Removed && !n.Down {
					names = append(names, n.Name)
				}
			}
		})
		if len(names) == 0 || !wait.Sleep(ctx, lookEvery) {
			slices.Sort(names)
			return names
		}
	}
}

func (m *Manager) awaitNode(ctx context.Context, id cluster.NodeID, epoch cluster.Epoch, asked time.Duration) {
	m.applied.demands.on(id).raise(epoch)
	for rose := m.applied.lacks(id, epoch); rose != nil && ctx.Err() == nil; rose = m.applied.lacks(id, epoch) {
		m.evidenceMu.Lock()
		report, heard := m.matrix.Latest(id)
		m.evidenceMu.Unlock()
		if report == nil {
			heard = asked // it may have only just joined
		}
		patience := heard + matrix.MaxAge - m.now()
		if patience <= 0 {
			return
		}
		select {
		case <-rose:
		case <-time.After(patience):
		case <-ctx.Done():
		}
	}
}
