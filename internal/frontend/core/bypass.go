package core

import (
	"context"
	"time"

	"causeway/internal/base/wait"
)

// Requests that lose their route while they are in the last pool keep it until their deadline. Once that pool has stood still for a
// while, a large request may bypass it, and use the reserve as long as half of that stays free. It must first show its
// route again. So the outage that has stopped the last pool cannot stop the bypass too.
const stallAfter = time.Second

// mayBypass reports whether the last pool stands still for a device, and not only for clients, and the reserve has room.
func (m *Budget) mayBypass(cost int64) bool {
	taken := m.bypass(cost)
	m.give(taken)
	return taken.requests > 0
}

// bypass returns the zero charge if it may not.
func (m *Budget) bypass(cost int64) Charge {
	standsStill := m.unserved.Load() > 0 && m.now()-m.enteredLast.Load() >= int64(stallAfter)
	if standsStill && m.takeLeaving(m.reserve, cost, reserveBytes/2) {
		return Charge{requests: 1, reserve: cost}
	}
	return Charge{}
}

// queueOrBypass charges a large request that has just shown its route. It returns the zero charge if that must be shown again.
func (m *account) queueOrBypass(ctx context.Context, cost int64) (Charge, error) {
	if taken := m.tryLast(cost); taken.requests > 0 {
		return taken, nil
	}
	if taken := m.bypass(cost); taken.requests > 0 {
		return taken, nil
	}
	queued, leave := context.WithCancel(ctx)
	defer leave()
	go func() {
		for wait.Sleep(queued, stallAfter) {
			if m.mayBypass(cost) {
				leave()
			}
		}
	}()
	taken, _ := m.queue(queued, cost) // it fails only as its context ends
	if taken.requests > 0 {
		return taken, nil
	}
	return Charge{}, ctx.Err()
}
