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
	// seen has the units that have been stuck since none was. Each is awaited once, so that logins wait only until the deadline.
	seen map[cluster.UnitID]bool
}

// note takes the units that are stuck now. Only one goroutine may call it.
func (o *outage) note(r *gateway.Remote, stuck []cluster.UnitID) {
	if len(stuck) == 0 || !o.concerns.Load() {
		o.seen = nil
		return
	}
	if o.seen == nil {
		o.seen = map[cluster.UnitID]bool{}
	}
	for _, unit := range stuck {
		if !o.seen[unit] {
			o.seen[unit] = true
			o.awaited.Add(1)
			r.AfterRoute(unit, func() { o.awaited.Add(-1) })
		}
	}
}

// admitLogin fails during an outage.
func (o *outage) admitLogin() error {
	o.concerns.Store(true)
	if o.awaited.Load() > 0 {
		return errOutage
	}
	return nil
}
