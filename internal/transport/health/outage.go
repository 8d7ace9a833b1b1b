package health

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

const (
	// SuspectAfter is the silence at which the outage of a link with no calls begins.
	SuspectAfter = timing.Cut / 2
	// LostAfter with no acknowledgement is proof that packets are lost.
	LostAfter = timing.Cut / 3
	// LateAfter is when a peer is reported as late.
	LateAfter = 5 * timing.Cut
)

// Outage lasts from when the direct link fails to answer until it does.
type Outage struct {
	// Began may be moved on by the owner, to leave out a wait that was its own.
	Began time.Duration

	repeat  bool // it may be only the last outage, seen on a connection that has not recovered
	struck  bool
	blamed  bool
	doubted bool // the peer has been told
	restart bool // the peer has restarted meanwhile
}

// BeginOutage notes that the direct link does not answer. There must be no outage yet.
func (l *Link) BeginOutage() *Outage {
	c := l.host.Observed()
	unrecovered := l.calm == 0 || c != nil && c.ProvenAt <= l.struckAt
	l.outage = &Outage{Began: l.now - min(l.Quiet(c), SuspectAfter), repeat: l.strikes > 0 && unrecovered}
	return l.outage
}

// Dials is what has come of an outage's attempts at a new connection. It counts only if there is no old one.
type Dials struct {
	// Handshake and Acks are nil unless a handshake is under way.
	Handshake Socket
	Acks      *AckWatch
	// Ignored is how long ago the first dial began, if none has been accepted.
	Ignored time.Duration
}

// Finding is what an outage has shown so far.
type Finding uint8

// The findings.
const (
	Undecided Finding = iota
	Late              // the peer's kernel answers, and its process does not
	Cut
)

// Judge tells a cut from a slow peer by what a slow process cannot cause: its kernel ignoring our packets.
// Such an outage counts against the link even if it is too short to be called a cut.
//
// Nothing else is proof. A starved process can leave one connection unread for seconds while it
// serves others, detours included. If large packets are lost only on the way back, its end has the proof.
// So, once in an outage, doubt is set to have the peer told that its pong is overdue.
func (l *Link) Judge(d Dials) (f Finding, doubt bool) {
	o, c := l.outage, l.host.Observed()
	lasted, allowance := l.now-o.Began, l.host.Lateness()+(l.Slack(c)+l.Slack(l.host.Carrier()))/4
	lost := l.Unacked(c) >= LostAfter+4*allowance
	switch {
	case c != nil && !o.doubted && lasted >= SuspectAfter && l.OnlyLate(c):
		o.doubted, doubt = true, true
	case c == nil && d.Handshake != nil:
		lost = d.Acks.Read(d.Handshake, l.nodeNow) >= timing.Cut+4*allowance
	case c == nil:
		lost = d.Ignored >= SuspectAfter+4*allowance
	}
	if l.MayBeQueued() {
		return Undecided, doubt
	}
	if lost && c != nil {
		l.Blame()
	}
	if l.impaired && c != nil && c.acks.waiting { // it may end too soon for blame, and is no calm
		l.disturb(l.now)
	}
	switch {
	case lost && lasted >= timing.Cut+2*allowance, lasted >= timing.MaxKeep+32*allowance:
		l.Blame()
		return Cut, doubt
	case lasted >= LateAfter+32*allowance:
		return Late, doubt
	}
	return Undecided, doubt
}

// Show makes a finding the link's Cell. It is apart from Judge, so that the owner can act on one before others see it.
func (l *Link) Show(f Finding) {
	switch f {
	case Cut:
		if c := l.host.Observed(); c != nil {
			c.atLastRate.taken = false
		}
		l.setCell(cluster.Cut)
	case Late:
		l.setCell(cluster.Unknown)
	case Undecided:
	}
}

// Strike lengthens the time for which calls keep off the link, once for each outage.
func (l *Link) Strike() {
	if !l.outage.struck {
		l.outage.struck = true
		l.addStrike(l.now)
	}
}

// Blame records that the outage is the link's fault.
func (l *Link) Blame() {
	l.Strike()
	l.lostPackets()
	busy := l.host.Lateness()+l.Slack(l.host.Carrier()) >= timing.Stall || l.Queued()
	if !l.outage.blamed && l.cell != cluster.Unknown && !busy {
		l.outage.blamed = true
		l.impaired = l.impaired || l.now < l.relapseBy && !l.outage.repeat
	}
}

// Heard notes that the direct link has brought bytes, which ends any outage.
func (l *Link) Heard() {
	if o := l.outage; o != nil {
		l.recover(l.now, o)
		if c := l.host.Observed(); c != nil && o.struck {
			c.forgetLosses(l.now)
		}
		l.outage = nil
	}
	l.showAnswering()
}

// Proven follows Heard if a probe has passed both ways.
func (l *Link) Proven() {
	l.pass(l.now)
	l.showAnswering()
}

func (l *Link) showAnswering() {
	if l.impaired {
		l.setCell(cluster.Impaired)
	} else {
		l.setCell(cluster.Up)
	}
}

// Forget drops the faults of a link that is no longer watched, since they would go stale.
func (l *Link) Forget() {
	l.outage, l.impaired = nil, false
	l.setCell(cluster.Unknown)
}
