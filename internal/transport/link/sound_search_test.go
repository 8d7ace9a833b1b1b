package link

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// A path search may name a path that has just been cut, and a young search must lose no time by that.
// An old one begins again, so that the late echoes of lossy paths do not win.
func TestASoundPathJoinsAYoungSearchAndEndsAnOldOne(t *testing.T) {
	for age, goesOn := range map[time.Duration]bool{timing.Stall: true, 2 * timing.Cut: false} {
		synctest.Test(t, func(t *testing.T) {
			n := New(Config{Self: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
			defer n.Close()
			p := n.Peer("s1", Main) // has no address, so never answers
			p.Call(wire.KindIO, nil, buf.Buf{}, nil)
			time.Sleep(age)

			var before *search
			p.update(func() {
				before = p.steering.search
				m := &p.steering.soundRoute
				m.faults, m.firstAt, m.lastAt = manyFailures, p.clock-2*timing.Retry, p.clock
				n.routing(func(r *route.Router, now time.Duration) {
					m.pathSearch = r.SeekSound(now, p.name)
					m.pathSearch.Offer(route.Path{"s2"})
				})
			})

			p.mu.Lock()
			defer p.mu.Unlock()
			after := p.steering.search
			if before == nil || after == nil || (after == before) != goesOn {
				t.Fatalf("after %v the search was %p and is %p; want it to go on: %v", age, before, after, goesOn)
			}
			if sent := after.core.Sent(); sent != 1 {
				t.Fatalf("after %v: %d probes, want one along the sound path", age, sent)
			}
		})
	}
}
