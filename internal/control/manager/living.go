package manager

import (
	"context"
	"sync"
	"sync/atomic"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// StillOutdated reports whether an identity has an outdated connection to a volume whose client answers. That client
// has its old cache. Silence shows nothing, so it is left to the operator.
func (m *Manager) StillOutdated(ctx context.Context, volume, identity string) bool {
	var each []map[string]wire.AskLife
	m.View(func(s *placement.State) {
		v := s.VolumeNamed(volume)
		if v == nil {
			return
		}
		for _, w := range s.OutdatedConnections(v.ID, identity) {
			questions := map[string]wire.AskLife{}
			for _, g := range s.Gateways() {
				if w.Attach || g.ID == w.Gateway { // an attach may be with any
					questions[g.Name] = wire.AskLife{Volume: v.ID, Writer: w, Prove: true}
				}
			}
			each = append(each, questions)
		}
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var open atomic.Bool
	var asking sync.WaitGroup
	for _, questions := range each {
		asking.Go(func() {
			for _, sign := range askEach[wire.AskLife, wire.LifeSign](ctx, m, wire.KindLife, questions) {
				if sign.Life == wire.Alive || sign.Life == wire.Unsure {
					open.Store(true)
					cancel()
				}
			}
		})
	}
	asking.Wait()
	return open.Load()
}
