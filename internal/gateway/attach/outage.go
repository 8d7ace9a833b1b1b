package attach

import (
	"errors"
	"sync/atomic"

	"causeway/internal/cluster"
	"causeway/internal/gateway"
)

// A system's initiator gives a command a few tries, and logs in again between them. Its long time-out runs only while
// logins fail. So they must fail while its commands have no route, or it gives up long before this attach's deadline.

var errOutage = errors.New("requests are waiting for a route, so logins wait too")

// outage follows the units that an initiator's commands have found stuck, even after its session has ended.
type outage struct {
	// concerns is set once an initiator has logged in under a deadline of this attach's own.
	concerns atomic.Bool
	awaited  atomic.Int32
	// seen has all that has been waited for since nothing was. Each is awaited once, so that logins wait only until the deadline.
	seen map[obstacle]bool
}

// obstacle is a unit, or the parent of a clone's unit.
type obstacle struct {
	unit   cluster.UnitID
	parent bool
}

// note takes the units that are stuck now. Only one goroutine may call it.
func (o *outage) note(r *gateway.Remote, stuck []cluster.UnitID) {
	if !o.concerns.Load() {
		return
	}
	orphans := r.Orphans()
	if len(stuck)+len(orphans) == 0 {
		o.seen = nil
	}
	for _, unit := range stuck {
		if o.begin(obstacle{unit: unit}) {
			r.AfterRoute(unit, o.end)
		}
	}
	for unit, orphan := range orphans {
		if o.begin(obstacle{unit: unit, parent: true}) {
			r.AfterParent(orphan, o.end)
		}
	}
}

// begin reports whether an obstacle is new. If so, logins wait until end is called.
func (o *outage) begin(at obstacle) bool {
	if o.seen[at] {
		return false
	}
	if o.seen == nil {
		o.seen = map[obstacle]bool{}
	}
	o.seen[at] = true
	o.awaited.Add(1)
	return true
}

func (o *outage) end() { o.awaited.Add(-1) }

// admitLogin fails during an outage.
func (o *outage) admitLogin() error {
	o.concerns.Store(true)
	if o.awaited.Load() > 0 {
		return errOutage
	}
	return nil
}
