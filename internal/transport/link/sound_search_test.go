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

// A survey may name a path that has just been cut. The calls that wait must lose no time by that.
func TestASoundPathJoinsTheSearchThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(Config{Self: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
		defer n.Close()
		p := n.Peer("s1", Main) // has no address, so never answers
		time.Sleep(2 * timing.Retry)
		p.Call(wire.KindIO, nil, buf.Buf{}, nil)
		time.Sleep(timing.Stall)

		var before *search
		p.update(func() {
			before = p.steering.search
			m := &p.steering.soundRoute
			m.faults, m.firstAt, m.lastAt = manyFailures, p.clock-2*timing.Retry, p.clock
			n.routing(func(r *route.Router, now time.Duration) {
				m.survey = r.SeekSound(now, p.name)
				m.survey.Offer(route.Path{"s2"})
			})
		})

		p.mu.Lock()
		defer p.mu.Unlock()
		if before == nil || p.steering.search != before {
			t.Fatal("the search did not go on")
		}
		if sent := before.core.Sent(); sent != 1 {
			t.Fatalf("%d probes, want one along the sound path", sent)
		}
	})
}
