package server

import (
	"reflect"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

// Safety never rests on a silence or on the verdict down. So only the units that a client waits for need hear of those
// at once. Any other news of a server, such as its restart, reaches every unit before the delta counts as applied.

// dueSteps has the idle units that have yet to hear.
type dueSteps struct {
	mu    sync.Mutex
	units map[*unit]bool // nil unless stepDue runs
}

func (u *unit) step() { u.do(func(r *replica.Replica) { r.Step(time.Now()) }) }

// stepAfter follows a change of a node's record. was may be nil.
func (s *Server) stepAfter(was *cluster.Node, now cluster.Node) {
	convicted := was != nil && !was.Down && now.Down && now.Role == cluster.Server && now.ID != s.id
	if was != nil {
		now.Down = was.Down
	}
	switch {
	case !reflect.DeepEqual(was, &now):
		for _, u := range s.census.dependingOn(now.ID) {
			u.step()
		}
	case convicted:
		s.stepConvicted(&now)
	default:
		s.stepShared(now.ID)
	}
}

// stepShared has the units that depend on a server look at their rules again, because it has fallen silent or come back.
func (s *Server) stepShared(id cluster.NodeID) {
	var idle []*unit
	for i, u := range s.census.dependingOn(id) {
		if i < idleTogether || look(u, (*replica.Replica).Awaited) {
			u.step()
		} else {
			idle = append(idle, u)
		}
	}
	due := &s.dueSteps
	due.mu.Lock()
	defer due.mu.Unlock()
	if due.units == nil && len(idle) > 0 {
		due.units = map[*unit]bool{}
		s.spawn(s.stepDue)
	}
	for _, u := range idle {
		due.units[u] = true
	}
}

func (s *Server) stepDue() {
	for rest := timing.Stall; wait.Sleep(s.ctx, rest); {
		began, units := time.Now(), s.dueSteps.take()
		if len(units) == 0 {
			return
		}
		for _, u := range units {
			u.step()
		}
		rest = min(idleRest*time.Since(began), timing.Recent)
	}
}

func (d *dueSteps) take() (units []*unit) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for u := range d.units {
		if len(units) == idleTogether {
			break
		}
		units = append(units, u)
		delete(d.units, u)
	}
	if len(units) == 0 {
		d.units = nil
	}
	return units
}
