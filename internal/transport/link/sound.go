package link

import (
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/transport/health"
	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// A search takes the first path that echoes. TCP lets a lossy path do that, and a path that drops only large packets does it at once.
// So when one detour after another goes wrong, the node also searches the links that are sound: they have not lately held up a packet by losing it.
// The calls keep whatever route they have meanwhile, and move to the path that the path search finds.

// soundRoute is a trunk's search for a sound path. It needs the trunk's lock.
type soundRoute struct {
	// The run of faults: each came within timing.Memory of the last.
	faults          int
	left            int // how many were failures of the sound path
	firstAt, lastAt time.Duration

	pathSearch *route.Search // may be nil
	lastFound  route.Path
	// path is the last such finding that was believed, if any. It is given until tryUntil to take the calls, and searches begin with it until preferUntil.
	path                  route.Path
	tryUntil, preferUntil time.Duration
	confirmed             bool // the path search before found it too
	settled               bool // the calls have had no fault since they took it
	// narrowUntil is how long a slow round trip along the path counts as a queue.
	narrowUntil time.Duration
}

// noteFault notes that a detour has failed or has stood still. A long silence counts again every timing.Cut.
func (m *soundRoute) noteFault(now time.Duration) {
	if m.recent(now) == 0 {
		m.faults, m.left, m.firstAt = 0, 0, now
	}
	m.faults, m.lastAt, m.settled = m.faults+1, now, false
}

func (m *soundRoute) recent(now time.Duration) int {
	if now-m.lastAt >= timing.Memory {
		return 0
	}
	return m.faults
}

// leave notes that the sound path has failed. Large calls that meet its queue may leave before any round trip has timed that.
// So a path that keeps failing under them, and that the path searches keep finding sound, is taken to be narrow.
func (m *soundRoute) leave(now time.Duration, bulky bool) {
	m.left++
	if bulky && m.confirmed && m.left >= manyFailures {
		m.narrowUntil = now + health.QueueMemory
	}
}

// soughtInVain reports whether faults go on, though the path search has had its time.
func (m *soundRoute) soughtInVain(now time.Duration) bool {
	return m.recent(now) >= manyFailures && !m.settled && m.lastAt-m.firstAt >= timing.PathSearch
}

func (m *soundRoute) uses(c *conn) bool {
	return c != nil && c.relayed && slices.Equal(c.relays, m.path)
}

// seekSound keeps the path search running while it is needed, and returns when to look again.
func (s *steering) seekSound() time.Duration {
	p, m := s.peer, &s.soundRoute
	c := p.carrier
	silent := s.silentDespitePackets()
	if silent && p.clock-m.lastAt >= timing.Cut {
		m.noteFault(p.clock)
	}
	if m.uses(c) {
		m.preferUntil = p.clock + timing.Memory
	}
	switch {
	case m.recent(p.clock) < manyFailures, m.settled, !s.onFallback(), m.lastAt-m.firstAt < timing.Retry+2*p.node.spread():
		s.endSoundPathSearch()
		return never
	case p.clock < m.tryUntil:
		return m.tryUntil - p.clock
	case m.pathSearch == nil && (p.health.QueueExplains() || p.health.OnlyQueues()): // it would have every node test its links for a loss that is not there
		return timing.Retry
	case m.pathSearch == nil:
		p.node.routing(func(r *route.Router, now time.Duration) { m.pathSearch = r.SeekSound(now, p.name) })
		wait.Signal(p.node.router.pathSearch)
	}
	var found route.Path
	p.node.routing(func(*route.Router, time.Duration) { found = m.pathSearch.Found() })
	if found != nil {
		s.endSoundPathSearch()
		s.foundSound(found, silent)
	}
	return timing.Retry
}

// foundSound takes a path search's path. A link that has been idle passes for sound until the path search's own test
// of it has ended. So a narrow path, which is searched for again and again, yields only to one that is found twice running.
func (s *steering) foundSound(found route.Path, silent bool) {
	p, m := s.peer, &s.soundRoute
	again := slices.Equal(found, m.lastFound)
	m.lastFound, m.tryUntil = found, p.clock+timing.Retry
	if s.awaitsNarrowPath() && !again && !slices.Equal(found, m.path) {
		return
	}
	s.offerSound(found)
	m.confirmed = slices.Equal(found, m.path)
	m.path, m.preferUntil = found, p.clock+timing.Memory
	m.settled = m.uses(p.carrier) && !silent
}

// offerSound brings a path that has just been found to the search, if there is one. A new search would begin with
// that path and hold its guesses back, though the path may have just been cut. So a young search goes on.
// One that has outlasted TCP's repair of a loss is ended: its late echoes would most likely be of lossy paths.
func (s *steering) offerSound(path route.Path) {
	p := s.peer
	if s.search == nil || p.clock-s.search.began >= timing.Cut {
		s.endSearch()
		return
	}
	p.node.routing(func(*route.Router, time.Duration) { s.search.core.Offer(path) })
}

// silentDespitePackets reports whether the calls wait on a silent route although packets get through. A peer that is dead or cut off needs no such path search.
func (s *steering) silentDespitePackets() bool {
	p := s.peer
	c, m := p.carrier, &s.soundRoute
	switch {
	case p.health.Stalled() && m.recent(p.clock) > severalFailures && p.clock-m.firstAt < timing.Memory:
		return true // those detours have left their links stuck, so that none echoes
	case c == nil || !p.wanted || p.quiet(c) < health.SuspectAfter, m.confirmed && p.quiet(c) < health.SuspectAfter+s.soundLeeway()/2:
		return false
	case c.relayed || s.allLossy():
		return true
	}
	passes := c.health.Lossy() || p.health.Queued() || s.search != nil && s.search.heard
	return passes && p.unacked(c) >= health.SuspectAfter
}

func (s *steering) endSoundPathSearch() {
	if m := &s.soundRoute; m.pathSearch != nil {
		s.peer.node.routing(func(*route.Router, time.Duration) { m.pathSearch.End() })
		m.pathSearch = nil
	}
}

// onFallback reports whether the peer is in use, by anything but a direct link that is in good standing.
func (s *steering) onFallback() bool {
	p := s.peer
	c := p.carrier
	return p.clock < p.usedUntil && (c == nil || c.relayed || p.health.Stalled() || p.held() || s.allLossy())
}

// triesSound reports whether the calls should move to a path that has just been found.
func (s *steering) triesSound() bool {
	m := &s.soundRoute
	return s.peer.clock < m.tryUntil && !m.uses(s.peer.carrier) && s.onFallback()
}

// tookDetour follows any change to a detour. A sound one disproves that every route is lossy.
func (s *steering) tookDetour(c *conn) {
	if m := &s.soundRoute; m.uses(c) && s.peer.clock < m.preferUntil {
		m.settled, s.failures.count, s.failures.until = true, 0, 0
	}
}

// keepsSound reports whether the calls are on the sound path, and the direct link is no match for it.
func (s *steering) keepsSound() bool {
	p := s.peer
	return (s.soundRoute.settled || s.awaitsNarrowPath()) && s.soundRoute.uses(p.carrier) && !p.health.Sound(p.node.now())
}

// sound takes the lock.
func (p *trunk) sound() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.health.Sound(p.node.now())
}

// soundLeeway is the extra patience with the sound path. It may be narrow, and the paths that would echo sooner are known to be worse.
// Calls that leave it start again from their first byte, so the patience then doubles.
// The path search may be wrong about the path, so the next one begins at once, or halfway if the path is confirmed:
// in time to find another before this one is taken again.
// A path that has shown no queue, itself or on the direct link with which it shares two ports, is not narrow,
// so its silence is a cut like any other.
func (s *steering) soundLeeway() time.Duration {
	if p, m := s.peer, &s.soundRoute; m.uses(p.carrier) && (p.health.Queued() || p.clock < m.narrowUntil) {
		return timing.MaxKeep / 2 << min(m.left, 1)
	}
	return 0
}

// awaitsNarrowPath reports whether the calls are on the sound path, and its queue explains any silence so far.
// That silence counts as faults, to have the path searched for again. But it is no reason to leave.
// Heavy loss can pass for a queue, so some node must also have timed one that loss does not explain.
func (s *steering) awaitsNarrowPath() bool {
	p := s.peer
	return p.quiet(p.carrier) < s.soundLeeway() && p.node.QueueAllowance() > 0
}

// testSound is testDirect with the largest probes. A link that is known to lose packets needs none.
func (p *trunk) testSound() {
	if p.clock < p.largeUntil-timing.Retry/2 || p.health.JustLostPackets() && !p.health.Sound(p.node.now()) {
		return
	}
	p.largeUntil = p.clock + timing.Retry
	p.testDirect()
}
