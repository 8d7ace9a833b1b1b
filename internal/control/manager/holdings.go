package manager

import (
	"context"
	"fmt"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// holdingsWait is how long a server has to say what it holds.
const holdingsWait = 3 * time.Second

// Holdings asks a server what its disk holds of each of the units.
func (m *Manager) Holdings(ctx context.Context, server string, units []cluster.UnitID) (map[cluster.UnitID]wire.Holding, error) {
	ctx, cancel := context.WithTimeout(ctx, holdingsWait)
	defer cancel()
	held, err := link.Ask[[]cluster.UnitID, []wire.Holding](ctx, m.cfg.Link.Peer(server, link.Main), wire.KindHolding, units)
	if err != nil || len(held) != len(units) {
		return nil, fmt.Errorf("%s did not say what its copies hold, so nothing was done: check that it runs and is in reach", server)
	}
	byUnit := map[cluster.UnitID]wire.Holding{}
	for _, h := range held {
		byUnit[h.Unit] = h
	}
	return byUnit, nil
}

// HoldingsOfEach asks several servers at once. It leaves out those that are down, or do not answer.
func (m *Manager) HoldingsOfEach(ctx context.Context, units map[cluster.NodeID][]cluster.UnitID) placement.Copies {
	names := map[cluster.NodeID]string{}
	m.View(func(s *placement.State) {
		for id := range units {
			if n := s.Node(id); !n.Down {
				names[id] = n.Name
			}
		}
	})
	copies := placement.Copies{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, name := range names {
		asking.Go(func() {
			held, err := m.Holdings(ctx, name, units[id])
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			copies[id] = held
		})
	}
	asking.Wait()
	return copies
}
