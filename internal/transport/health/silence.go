package health

import (
	"time"

	"causeway/internal/transport/timing"
)

// ExcuseTimes is how many times a recent delay a silence may last before it means anything.
const ExcuseTimes = 3

// Evidence is what a link can say of whether its peer lives. Time for which this process did not run is left out.
type Evidence struct {
	// Unanswered is how long the peer has had work and owed an answer, by any route.
	Unanswered time.Duration
	// Excuse is the longest silence that the peer's round trips and recent delays explain.
	Excuse time.Duration
	// Slack is the part of that which a queue on the link explains. One brisk round trip ends it.
	Slack time.Duration
	// Late is the longest that this process's own recent delays explain. What starves it may starve the peer too.
	Late time.Duration
	// Crowd is the longest that other servers' recent delays explain. It explains no mute kernel.
	Crowd time.Duration
	// Mute is set if the peer's kernel has stopped answering too, or the connection has ended.
	Mute bool
	// Refused is set if there is no connection by any route, and the last dial was refused. No delay explains that.
	Refused bool
}

// Suspect reports whether nothing explains the silence.
func (e Evidence) Suspect() bool {
	return e.Unanswered >= max(timing.Stall, e.Excuse, e.Late) && !e.InCrowd(e.Unanswered)
}

// InCrowd reports whether a wait is no longer than other servers are keeping this node.
func (e Evidence) InCrowd(waited time.Duration) bool { return !e.Mute && waited < e.Crowd }

// Overdue comes at half of that, when most cuts have been gone round. It is for cheap precautions, so no late process excuses a mute kernel.
func (e Evidence) Overdue() bool {
	return e.Mute || e.Refused && 2*e.Unanswered >= timing.Stall || 2*e.Unanswered >= max(timing.Stall, e.Excuse, e.Late) && !e.InCrowd(e.Unanswered)
}

// MissedPing comes first, and is for steps that are undone as soon as the peer answers. A queue is allowed for,
// but other recent delays excuse little, or a machine that hiccups would be found later each time.
func (e Evidence) MissedPing() bool {
	excused := max(min(e.Excuse/4, 2*timing.Tick), min(e.Late/2, timing.Stall))
	return e.Mute || e.Unanswered >= max(timing.MinPatience, excused)+e.Slack
}

// silence is the record of the carrier's silences.
type silence struct {
	owes      bool // an answer is wanted, and the carrier is missing or has been pinged
	owedSince time.Duration
	stalled   bool // and the carrier has been silent for longer than Patience
	stalledAt time.Duration
	evidence  Evidence // as of the last look
	silent    time.Duration

	delays repeated // the longest silence before each pong
}

// Stalled reports whether, at the last look, the peer owed an answer and the carrier was missing or out of Patience.
func (s *silence) Stalled() bool { return s.stalled }

// StalledAt is when the last stall began.
func (s *silence) StalledAt() time.Duration { return s.stalledAt }

// Evidence is as of the last look.
func (s *silence) Evidence() Evidence { return s.evidence }

// Silent is how long a stalled peer had sent nothing at the last look, less what queues and a busy machine explain.
func (s *silence) Silent() time.Duration { return s.silent }

// Look brings the evidence up to date. It returns false if that has not changed, because nothing was or is owed.
func (l *Link) Look() bool {
	c, wanted, owed, stalled := l.host.Carrier(), l.host.Wanted(), l.owes, l.stalled
	if wanted && c != nil {
		l.diagnose(c)
	}
	l.owes = wanted && (c == nil || c.Pinged)
	l.stalled = l.owes && (c == nil || l.Quiet(c) >= timing.Stall && l.Quiet(c) >= l.Patience())
	if !l.owes && !owed {
		return false
	}
	if !owed || !l.owes {
		l.owedSince = l.now
	}
	if l.stalled && !stalled {
		l.stalledAt = l.now
	}
	delay := l.delay()
	if c != nil {
		// A link that is seldom used may have had its last round trip in a busy moment, long ago.
		usual := max(peak{c.UsualTrip, c.ProvenAt}.read(c.PingedAt), min(c.UsualTrip, timing.Stall))
		l.owedSince, delay = max(l.owedSince, c.HeardAt), max(delay, usual)
	}
	unanswered, starved := l.now-l.owedSince, l.host.StarvedExcuse()
	l.evidence = Evidence{
		Unanswered: unanswered,
		Excuse:     ExcuseTimes*delay + l.Slack(c),
		Slack:      l.Slack(c),
		Late:       ExcuseTimes * l.host.RepeatedLateness(),
		Crowd:      max(l.host.CrowdExcuse(), starved),
		Mute:       unanswered >= max(timing.DelayedAck, starved) && (c == nil || l.Mute()),
	}
	l.silent = unanswered - l.Slack(c) - 2*l.host.Lateness()
	if !l.stalled || l.silent < timing.Stall || unanswered < starved {
		l.silent = 0
	}
	return true
}

// Shaky reports whether the direct link is late with a pong, loses packets or is being gone round.
func (l *Link) Shaky() bool {
	c := l.host.Carrier()
	return l.stalled || c != nil && (c.Relayed || c.Lossy() || l.Quiet(c) >= timing.Stall/2)
}

// Patience is the silence of the carrier, which must not be nil, that counts as a stall. A busy or distant peer gets more.
func (l *Link) Patience() time.Duration {
	c, patience := l.host.Carrier(), timing.Stall+l.host.Leeway()
	if !c.retransmits.losing && !l.Mute() {
		patience += min(l.delay(), timing.Stall) + l.Slack(c)
	}
	return patience
}

// delay is how late the peer has been more than once lately.
func (l *Link) delay() time.Duration { return l.delays.read(l.now, time.Second) }

// confirmDelay takes a pong. Only that shows that the silences before it were delays:
// a deaf peer's last bytes also come far apart.
func (l *Link) confirmDelay(c *Conn) {
	l.delays.note(l.now, time.Second, min(c.LongestGap, timing.Retry))
	c.LongestGap = 0
}
