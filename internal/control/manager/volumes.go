package manager

import (
	"context"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// This file asks the nodes what only they know about a volume. Reports would be a second old, and would grow with the volumes.

// answerWait is how long the nodes have to answer.
const answerWait = time.Second

// askEach puts a question to each of some nodes at once, and returns the answers that came in time.
func askEach[Q, A any](ctx context.Context, m *Manager, kind wire.Kind, questions map[string]Q) map[string]A {
	return askEachWithin[Q, A](ctx, m, answerWait, kind, questions)
}

func askEachWithin[Q, A any](ctx context.Context, m *Manager, limit time.Duration, kind wire.Kind, questions map[string]Q) map[string]A {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]A{}
	for name, q := range questions {
		asking.Go(func() {
			if a, err := link.Ask[Q, A](ctx, m.cfg.Link.Peer(name, link.Main), kind, q); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[name] = a
			}
		})
	}
	asking.Wait()
	return answers
}

// Usage is the room that a volume takes, as far as the servers that answered know.
type Usage struct {
	// Data counts each unit's fullest copy, and Held all of its copies.
	Data, Held int64
	// Copies counts those whose servers answered.
	Copies int
	// Units has the fullest copy's bytes, by unit.
	Units map[cluster.UnitID]int64
}

// Usage asks the servers how much they store of some volumes.
func (m *Manager) Usage(ctx context.Context, volumes ...cluster.VolumeID) map[cluster.VolumeID]Usage {
	questions := map[string]wire.Usage{}
	m.View(func(s *placement.State) {
		for _, id := range volumes {
			for _, u := range s.UnitsOf(id) {
				for _, holder := range u.Holders() {
					if n := s.Node(holder); !n.Down {
						questions[n.Name] = wire.Usage{Units: append(questions[n.Name].Units, u.ID)}
					}
				}
			}
		}
	})
	usage, fullest := map[cluster.VolumeID]Usage{}, map[cluster.UnitID]int64{}
	for server, stored := range askEach[wire.Usage, []int64](ctx, m, wire.KindUsage, questions) {
		units := questions[server].Units
		for i, unit := range units[:min(len(units), len(stored))] {
			sum, more := usage[unit.Volume()], max(0, stored[i]-fullest[unit])
			fullest[unit] += more
			usage[unit.Volume()] = Usage{Data: sum.Data + more, Held: sum.Held + stored[i], Copies: sum.Copies + 1, Units: fullest}
		}
	}
	return usage
}
