package link

import (
	"time"

	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// When one detour after another fails, the loss is at one of the two ends. Every standing link to that
// end then waits for TCP's long time-out, and calls do best on a new direct connection with a short one.

const (
	// Loss ends a detour in tens of milliseconds. Cuts that come and go are slower than failureWindow.
	failureWindow = timing.Retry / 2
	// Every path is taken to be lossy after manyFailures, or after severalFailures if no path then echoes.
	// A lossy block also fails several detours, but it leaves clean paths that echo at once.
	// A direct link with no fault of its own is taken back after half as many.
	severalFailures, manyFailures = 2, 6
	// With more than maxTroubled links in trouble, it is rather the relays' links that fail.
	maxTroubled = 32
	// lossyLeeway is the extra patience then. A change of route starts large requests again, behind their first copies.
	lossyLeeway = timing.Routine / 2
)

// detourFailures counts a peer's detours that have lately stalled or ended.
type detourFailures struct {
	count int
	since time.Duration
	until time.Duration // the peer has no clean route until then
	// padUntil is how long its probes are padded.
	padUntil time.Duration
}

func (f *detourFailures) recent(now time.Duration) int {
	if now-f.since > failureWindow {
		return 0
	}
	return f.count
}

func (f *detourFailures) note(now time.Duration) {
	if f.recent(now) == 0 {
		f.count, f.since = 0, now
	}
	f.count++
	f.padUntil = now + timing.Memory
}

// pause is how long a new search waits. Without it, a path that echoes and then resets would be tried as fast as it can.
func (f *detourFailures) pause(now time.Duration) time.Duration {
	return time.Duration(max(f.recent(now)-manyFailures/2, 0)) * timing.Tick
}

// detourFailed holds a failure against the relay.
func (s *steering) detourFailed(c *conn) {
	s.peer.node.routing(func(r *route.Router, now time.Duration) { r.Failed(now, c.relays) })
	s.failures.note(s.peer.clock)
	s.soundRoute.noteFault(s.peer.clock)
	if s.soundRoute.uses(c) {
		s.soundRoute.leave(s.peer.clock, s.peer.calls.bulky())
	}
}

// checkFailures gives up on detours for a while if none is any good.
// Under the heaviest loss they fail slowly, since even a probe then waits for TCP's long time-out.
func (s *steering) checkFailures() {
	p := s.peer
	count := s.failures.recent(p.clock)
	noEcho := s.search != nil && p.quiet(p.carrier) >= timing.Stall+2*timing.Tick
	enough := count >= manyFailures || count >= manyFailures/2 && p.health.Strikes() == 0
	failFast := (enough || count >= severalFailures && noEcho) && !p.health.Queued()
	failSlowly := s.soundRoute.soughtInVain(p.clock) && p.health.LosesHeavily() && !s.awaitsNarrowPath()
	if !failFast && !failSlowly {
		return
	}
	if s.allLossy() || p.node.counts.troubled.Load() > maxTroubled {
		return
	}
	s.failures.until = p.clock + timing.Memory
	p.node.rto.shorten()
	if p.direct != nil && !p.direct.sock.hasShortRTO() {
		p.drop(p.direct)
	}
	p.redialSoon()
}

// allLossy reports whether every route to the peer seems to be lossy.
func (s *steering) allLossy() bool { return s.peer.clock < s.failures.until }

// waitsForRepairs reports whether the carrier, which must not be nil, repairs its losses sooner than a change of route would pay.
func (s *steering) waitsForRepairs() bool { return s.allLossy() && s.peer.carrier.sock.hasShortRTO() }
