package link

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

const (
	// Once maxFailures detours have failed within timing.Retry, every path is taken to be lossy.
	maxFailures = 6
	// lossyLeeway is the extra patience then. A change of route starts large requests again, and buys little.
	lossyLeeway = timing.Routine / 2
)

// detourFailures tells when a peer has no clean route.
type detourFailures struct {
	count int
	since time.Duration
	until time.Duration // the peer has no clean route until then
}

// note records a failure, and reports whether it is one too many.
func (f *detourFailures) note(now time.Duration) bool {
	if now-f.since > timing.Retry {
		f.count, f.since = 0, now
	}
	f.count++
	return f.count >= maxFailures
}

// pause is how long a new search waits. Without it, a path that echoes and then resets would be tried as fast as it can.
func (f *detourFailures) pause(now time.Duration) time.Duration {
	if now-f.since > timing.Retry {
		return 0
	}
	return time.Duration(max(f.count-maxFailures/2, 0)) * timing.Tick
}

// detourFailed holds a failure against the relay. When one detour after another fails, the loss is
// at one of the two ends, and calls do best on a direct connection that repairs losses quickly.
// If the direct link is cut, it is rather the relays' links that fail.
func (s *steering) detourFailed(c *conn) {
	p := s.peer
	p.node.routing(func(r *route.Router, now time.Duration) { r.Failed(now, c.relays) })
	tooMany := s.failures.note(p.clock)
	if !tooMany || p.queued() || s.allLossy() || p.Cell() == cluster.Cut {
		return
	}
	s.failures.until = p.clock + timing.Memory
	p.node.haste.begin()
	if p.direct != nil && !p.direct.sock.hasty() {
		p.drop(p.direct)
	}
	p.redialSoon()
}

// allLossy reports whether every route to the peer seems to be lossy.
func (s *steering) allLossy() bool { return s.peer.clock < s.failures.until }
