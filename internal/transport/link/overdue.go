package link

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// A carrier that has work and brings no bytes is pinged. If it still brings none it is overdue,
// and the search for a detour begins. Each wait is a tick, or longer when the node's round trips are.

// Where disks take longer than a tick, each call on a quiet link would cost a ping and a pong. So a node may have
// one needless ping for every callsPerPing calls, and pingRate more a second. Beyond that its pings wait a tick longer.
const callsPerPing, pingRate, pingBurst = 32, 4, 16

// pingCarrier pings a carrier that has work and has gone quiet.
func (s *steering) pingCarrier() time.Duration {
	p := s.peer
	c := p.carrier
	if !p.wanted {
		return never
	}
	if c != nil && p.probing {
		p.ping(c, min(p.probeSize(), smallProbe))
	}
	if c == nil || c.health.Pinged {
		return s.silentWait()
	}
	gap := p.calls.pingGap(p.clock)
	if p.clock-c.health.HeardAt >= gap {
		gap = max(gap, s.leastPingGap())
	}
	wait := c.health.HeardAt + gap - p.clock
	if wait <= 0 {
		p.ping(c, 0)
	}
	if gap <= timing.Stall {
		return tick
	}
	return wait
}

// leastPingGap is longer on a node whose pings keep finding that the peer was only busy, and more so if it is crowded.
// Other servers' delays put a ping off for long only beyond that budget, since the search for a detour waits for it.
func (s *steering) leastPingGap() time.Duration {
	p, n := s.peer, s.peer.node
	n.needlessPings.earn(float64(p.calls.lastID-s.counted) / callsPerPing)
	s.counted = p.calls.lastID
	crowd := n.crowdExcuse() / 2
	if n.needlessPings.take(p.readAt, pingRate, 0, pingBurst-1) {
		return min(max(n.trips().Uncrowded().Patience(1), crowd), timing.Stall)
	}
	return max(min(n.patience(1)+tick, timing.Stall), min(crowd, timing.MaxPatience))
}

// silentWait is how long to leave a carrier that owes an answer. An answer is acted on as it arrives, so a long silence needs few looks.
func (s *steering) silentWait() time.Duration {
	p := s.peer
	const longest = 10 * tick
	if p.carrier != nil && p.routine() {
		return longest
	}
	unanswered := time.Duration(p.unanswered.Load())
	wait := min(unanswered/16, longest)
	if !p.awaited() && unanswered > longest { // a lost rack leaves thousands of such links, and whoever wants fresher evidence probes again
		wait = max(wait, min(unanswered, p.node.spread())/2)
	}
	if wait < 2*tick {
		return tick
	}
	return wait
}

// need says whether to search for a detour, and why.
func (s *steering) need() (need route.Need, needed bool) {
	p := s.peer
	c := p.carrier
	if !isNode(p.node.self.Role) || s.successor != nil || p.node.hasBays && p.name == p.node.self.Name {
		return 0, false
	}
	if !p.wanted || !s.overdue() || s.search == nil && c.unread() {
		return route.Optional, s.outOfFavour() || s.triesSound()
	}
	if c == nil && s.search == nil && !p.held() && !p.bad() && (p.clock-p.health.StalledAt() < 2*tick || p.dialIsPromising()) {
		return 0, false // nothing is known against the direct link
	}
	late := p.Cell() != cluster.Cut && (p.health.OnlyLate(c.record()) && !c.health.Gapped() || c != nil && s.search != nil && s.search.behind && p.quiet(c) < timing.Cut)
	switch {
	case p.routine():
		return route.Routine, !late // the whole fleet would look for a paused manager
	case p.health.Congested():
		return route.Queued, true
	case p.down && !p.awaited():
		// A probe of a paused peer needs no detour. If a dead one has a route after all, the leader will find that and say so.
		return route.Routine, !late && !p.node.trustsDown()
	case late:
		return route.Late, true
	case p.down && p.node.trustsDown():
	case p.calls.first != nil:
		return route.Stalled, true
	case p.awaited():
		return route.Sought, true
	}
	return route.Probing, true
}

// outOfFavour reports whether the carrier is in use, and had better be left although it answers.
func (s *steering) outOfFavour() bool {
	p := s.peer
	c := p.carrier
	return c != nil && !c.relayed && (c.health.Lossy() || s.avoid || p.health.Impaired()) && p.clock < p.usedUntil && !s.allLossy()
}

// overdue reports whether the carrier is missing, or has owed a pong for long enough to probe other paths.
// That is long before it counts as stalled: a probe is cheap, and proves nothing against the peer.
func (s *steering) overdue() bool {
	p := s.peer
	c := p.carrier
	if c == nil {
		return true
	}
	quiet := p.quiet(c)
	if quiet >= timing.DelayedAck {
		p.health.LookForQueue(&c.health)
	}
	switch {
	case quiet < timing.MinPatience+s.soundLeeway():
		return false
	case s.waitsForRepairs():
		return quiet >= timing.Cut // by then a new direct connection has had its chance
	case c.remote.Role == cluster.Manager && p.node.self.Role != cluster.Manager:
		return quiet >= max(p.health.Patience(), p.node.patience(4))
	case p.health.Mute():
		return true // no crowding explains that
	}
	// What one link remembers of a slow process may be out of date, so it counts only up to a limit.
	// A queue counts in full: every path crosses the same two ports, and probes would only fill them more.
	own := min(2*c.health.UsualTrip, timing.Stall)
	if p.health.Queued() || c.relayed {
		own += p.slack(c)
	}
	if p.health.Congested() { // a bare probe would overtake the queue, and the calls would not
		own = max(own, min(2*p.health.QueueLength(), timing.Cut))
	}
	own = max(own, 2*c.health.LongestGap) // its ping may be behind megabytes, and it has resumed after this long already
	trips, hops := p.node.trips(), len(c.relays)+1
	switch {
	case quiet < max(trips.Uncrowded().Patience(hops), own):
		return false
	case quiet >= trips.Patience(hops):
		return true
	case !c.early && p.calls.first != nil && !p.routine() && !p.calls.bulky():
		p.node.routing(func(r *route.Router, now time.Duration) { c.early = r.MayStartEarly(now) })
	}
	return c.early
}

// unread reports whether bytes have arrived on c, which may be nil, that its trunk has yet to notice.
func (c *conn) unread() bool {
	return c != nil && (c.working.Load() || c.sock.waiting() || c.sock.reads.Load() != c.seenReads)
}
