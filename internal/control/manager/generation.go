package manager

import (
	"context"
	"errors"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// generation issues a new generation for every call, so one that is sent twice only wastes a number.
func (o *office) generation(ctx context.Context, from cluster.Identity, q wire.NewGeneration) (wire.Generated, error) {
	var code wire.Code
	o.View(func(s *placement.State) { _, code = caller(s, from) })
	if o.restoring() { // or each retry would add an entry
		return wire.Generated{}, wire.Busy
	} else if code != wire.OK {
		return wire.Generated{}, wire.Denied
	}
	if q.Volume == 0 {
		return wire.Generated{}, wire.NotFound
	}
	result, err := o.propose(ctx, &placement.Command{Generation: q.Volume})
	if errors.Is(result.Err, placement.ErrRestoring) {
		err = wire.Busy
	} else if result.Err != nil {
		err = wire.NotFound
	}
	return wire.Generated{Generation: result.Generation}, err
}

// noteGeneration remembers the highest generation that a server reports and the
// log never issued. It runs within judge, so no two calls overlap.
func (m *Manager) noteGeneration(s *placement.State, g cluster.Generation) {
	if s.Unissued(g) && uint64(g) > m.unissued.Load() {
		m.unissued.Store(uint64(g))
	}
}

// checkGeneration has the log overtake a generation that a server holds and it never issued.
// placement/generation.go says why.
func (o *office) checkGeneration() error {
	g, unissued := cluster.Generation(o.unissued.Load()), false
	o.View(func(s *placement.State) { unissued = s.Unissued(g) && !s.Restoring() })
	if !unissued {
		return nil
	}
	o.cfg.Log.Warn("a server holds a writer's generation that the log never issued; new writers get higher ones", "generation", g)
	_, err := o.propose(o.ctx, &placement.Command{Overtake: g})
	return err
}
