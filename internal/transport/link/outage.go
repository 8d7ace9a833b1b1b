package link

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

const (
	// suspectAfter is the silence at which the outage of a link with no calls begins.
	suspectAfter = timing.Cut / 2
	// lostAfter with no acknowledgement is proof that packets are lost.
	lostAfter = timing.Cut / 3
	// lateAfter is when a peer is reported as late.
	lateAfter = 5 * timing.Cut
)

// outage lasts from when the direct link fails to answer until it does.
type outage struct {
	began   time.Duration
	echo    bool // it may be only the last outage, seen on a connection that has not recovered
	struck  bool
	blamed  bool
	doubted bool // the peer has been told
	restart bool // the peer has restarted meanwhile
	dialer
}

func (p *Peer) beginOutage() {
	if p.outage == nil {
		w := p.observed()
		p.outage = &outage{began: p.clock - min(p.quiet(w), suspectAfter)}
		p.outage.echo = p.strikes > 0 && (p.calm == 0 || w != nil && w.provenAt <= p.struckAt)
		p.outage.dialAt = p.clock + p.leisure()
		if p.monitored && !p.down && p.Cell() == cluster.Up {
			p.node.monitor.suspected()
		}
	}
}

// pursue redials a link that does not answer, and decides when it is cut.
func (p *Peer) pursue() time.Duration {
	to, known := p.node.lookUp(p.name)
	if !known {
		return never
	}
	p.beginOutage()
	wait := p.redial(to)
	if p.Cell() == cluster.Cut {
		return wait
	}
	lasted := p.clock - p.outage.began
	switch p.judge() {
	case cut:
		p.blame()
		p.persist()
		p.setLate(false)
		p.setCell(cluster.Cut)
		return wait
	case late:
		p.setLate(true)
		p.setCell(cluster.Unknown)
	case undecided:
	}
	return min(wait, max(timing.Cut-lasted, lasted/8))
}

// finding is what an outage has shown so far.
type finding uint8

const (
	undecided finding = iota
	late              // the peer's kernel answers, and its process does not
	cut
)

// judge tells a cut from a slow peer by what a slow process cannot cause: its kernel ignoring our packets.
// Such an outage counts against the link even if it is too short to be called a cut.
//
// Nothing else is proof. A starved process can leave one connection unread for seconds while it
// serves others, detours included. If large packets are lost only on the way back, its end has the proof.
func (p *Peer) judge() finding {
	o, w := p.outage, p.observed()
	lasted, allowance := p.clock-o.began, p.node.lateness()+(p.slack(w)+p.slack(p.carrier))/4
	lost := p.muteFor(w) >= lostAfter+4*allowance
	switch h := o.handshake; {
	case w != nil && !o.doubted && lasted >= suspectAfter && p.onlyLate(w):
		o.doubted = true
		w.send(frameDoubt, nil, buf.Buf{})
	case w == nil && h != nil:
		lost = h.acks.read(h.sock, p.readAt) >= timing.Cut+4*allowance
	case w == nil:
		lost = !o.connected && o.dials > 0 && p.clock-o.firstDialAt >= suspectAfter+4*allowance
	}
	if p.mayBeQueued() {
		return undecided
	}
	if lost && w != nil {
		p.blame()
	}
	if p.impaired && w != nil && w.acks.waiting { // it may end too soon for blame, and is no calm
		p.disturb(p.clock)
	}
	switch {
	case lost && lasted >= timing.Cut+2*allowance, lasted >= timing.MaxKeep+32*allowance:
		return cut
	case lasted >= lateAfter+32*allowance:
		return late
	}
	return undecided
}

// answerDoubt takes the peer's word that our pong is overdue. If it has not arrived, a probe will show the link to be cut.
func (p *Peer) answerDoubt(c *conn) {
	if _, owed := c.sock.acknowledged(); owed {
		p.update(func() { p.check = true })
	}
}

// Late reports whether the peer's process has left the direct link unanswered for long, although its machine answers.
// It may be paused or starved, and nothing is known of the link.
func (p *Peer) Late() bool { return p.late.Load() }

func (p *Peer) setLate(late bool) {
	if p.late.Load() != late {
		p.late.Store(late)
		wait.Signal(p.node.changed)
	}
}

// strike lengthens the time for which calls keep off the link, once per outage.
func (p *Peer) strike() {
	if !p.outage.struck {
		p.outage.struck = true
		p.addStrike(p.clock)
	}
}

// blame records that the outage is the link's fault.
func (p *Peer) blame() {
	p.strike()
	p.lostPackets()
	busy := p.node.lateness()+p.slack(p.carrier) >= timing.Stall || p.queued()
	if !p.outage.blamed && p.Cell() != cluster.Unknown && !busy {
		p.outage.blamed = true
		p.impaired = p.impaired || p.clock < p.relapseBy && !p.outage.echo
	}
}

// directHeard ends any outage.
func (p *Peer) directHeard() {
	if o := p.outage; o != nil {
		p.recover(p.clock, o)
		if p.monitored && p.Cell() == cluster.Cut {
			p.node.healingUntil.Store(int64(p.readAt + testFor))
		}
		if o.dials > 0 && p.Cell() == cluster.Cut { // if TCP found this heal by itself, it will find the others
			p.suggestSweep()
		}
		if w := p.observed(); w != nil && o.struck {
			w.forgetLosses(p.clock)
		}
		p.endDials()
		p.setLate(false)
		p.outage = nil
	}
	p.showAnswering()
}

func (p *Peer) showAnswering() {
	if p.impaired {
		p.setCell(cluster.Impaired)
	} else {
		p.setCell(cluster.Up)
	}
}

// directProven notes that a probe has passed both ways.
func (p *Peer) directProven() {
	p.directHeard()
	p.pass(p.clock)
	p.showAnswering()
}

// suggestSweep tells the monitor of a change that the node's other links may share.
func (p *Peer) suggestSweep() {
	if p.monitored && !p.down {
		p.node.monitor.cellChanged(p.name, p.node.now(), p.node.counts.troubled.Load() > SampleSize)
	}
}

func (p *Peer) setCell(cell cluster.Cell) {
	was := p.Cell()
	if cell == was {
		return
	}
	p.cell.Store(uint32(cell))
	if p.monitored {
		wait.Signal(p.node.changed)
	}
	if was == cluster.Up || was == cluster.Impaired && cell == cluster.Cut {
		p.suggestSweep()
	}
	p.node.log.Debug("direct link changed", "peer", p.name, "was", was, "is", cell)
}
