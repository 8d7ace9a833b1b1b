package link

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// onSilentNarrowPath returns the steering of a link that has had faults for long, and whose calls wait on a narrow sound path.
func onSilentNarrowPath(t *testing.T, silence time.Duration) *steering {
	n := New(Config{Self: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
	t.Cleanup(n.Close)
	n.allowance.extend(n.now(), timing.LongestWait)
	p, path := newTrunk(n.hub, peerKey{"s1", Main}), route.Path{"s2"} // the node does not list it, so nothing else steps it
	p.clock = time.Minute
	p.health.SetTime(p.clock, p.clock)
	p.health.BeginOutage() // of the direct link
	p.carrier = &conn{relayed: true, relays: path}
	p.carrier.health.Pinged, p.carrier.health.PingedAt = true, p.clock-silence
	p.steering.soundRoute = soundRoute{
		faults: manyFailures, firstAt: p.clock - timing.PathSearch, lastAt: p.clock,
		path: path, lastFound: path, narrowUntil: p.clock + timing.Memory,
	}
	return &p.steering
}

func TestANarrowPathIsKeptWhileItsQueueExplainsTheSilence(t *testing.T) {
	for silence, kept := range map[time.Duration]bool{time.Second: true, timing.MaxKeep: false} {
		s := onSilentNarrowPath(t, silence)
		s.checkFailures()
		if s.allLossy() == kept || s.keepsSound() != kept {
			t.Errorf("after %v, detours are given up: %v; the path is preferred to the direct link: %v", silence, s.allLossy(), s.keepsSound())
		}
	}
}

func TestALossyPathThatPassesForANarrowOneIsGivenUp(t *testing.T) {
	s := onSilentNarrowPath(t, time.Second)
	s.peer.node.allowance.until.Store(0)
	s.checkFailures()
	if !s.allLossy() {
		t.Error("it is kept, though no node has timed a queue")
	}
}

func TestANarrowPathYieldsOnlyToOneThatIsFoundTwice(t *testing.T) {
	for silence, pathSearches := range map[time.Duration]int{time.Second: 2, timing.MaxKeep: 1} {
		s, other := onSilentNarrowPath(t, silence), route.Path{"s3"}
		for pathSearch := 1; pathSearch <= pathSearches; pathSearch++ {
			s.foundSound(other, true)
			if taken := slices.Equal(s.soundRoute.path, other); taken != (pathSearch == pathSearches) {
				t.Errorf("after %v and %d surveys, the other path is taken: %v", silence, pathSearch, taken)
			}
		}
	}
}
