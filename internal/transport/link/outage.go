package link

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// outage is a health.Outage, and the dials that it has caused.
type outage struct {
	*health.Outage
	dialer
	// peerWasAway is set once the log has had the peer down, or it has restarted.
	peerWasAway bool
}

func (p *trunk) beginOutage() {
	if p.outage == nil {
		p.outage = &outage{Outage: p.health.BeginOutage(), peerWasAway: p.down}
		p.outage.dialAt = p.clock + p.dialJitter()
		// A lost rack has partners everywhere, and they would all sample their rows just as their clients wait.
		fleetPartner := p.node.inFleet() && p.address().Role == p.node.self.Role
		if p.monitored && !p.down && p.Cell() == cluster.Up && !fleetPartner {
			p.node.monitor.suspected()
		}
	}
}

// pursue redials a link that does not answer, and decides when it is cut.
func (p *trunk) pursue() time.Duration {
	to, known := p.node.lookUp(p.name)
	if !known {
		return never
	}
	p.beginOutage()
	wait := p.redial(to)
	if p.Cell() == cluster.Cut {
		return wait
	}
	lasted := p.clock - p.outage.Began
	if p.inSlowHandshake() && p.outwaits(lasted) {
		return min(wait, timing.Retry)
	}
	finding, doubt := p.health.Judge(p.outage.progress(p.clock))
	if doubt {
		p.observed().send(frameDoubt, nil, buf.Buf{})
	}
	if finding == health.Cut {
		p.persist()
	}
	if finding != health.Undecided {
		p.setLate(finding == health.Late)
		p.health.Show(finding)
	}
	if finding == health.Cut {
		return wait
	}
	return min(wait, max(timing.Cut-lasted, lasted/8))
}

// answerDoubt takes the peer's word that our pong is overdue. If it has not arrived, a probe will show the link to be cut.
// Only we can tell that from a pause, so we probe even a link that we do not otherwise watch.
func (p *trunk) answerDoubt(c *conn) {
	if _, owed := c.sock.Acknowledged(); owed {
		p.update(func() { p.testUntil, p.check = p.clock+testFor, true })
	}
}

func (p *trunk) setLate(late bool) {
	if p.late.Load() != late {
		p.late.Store(late)
		p.reportChange()
	}
}

// directHeard ends any outage.
func (p *trunk) directHeard() {
	p.absolve()
	if o := p.outage; o != nil {
		if p.monitored && p.Cell() == cluster.Cut {
			p.node.healingUntil.Store(int64(p.readAt + testFor))
		}
		if o.dials > 0 && p.Cell() == cluster.Cut { // if TCP found this heal by itself, it will find the others
			p.suggestSweep()
		}
		if w := p.observed(); w != nil && o.resendGap > 0 {
			w.sock.relent()
		}
		p.endDials()
		p.setLate(false)
		p.outage = nil
	}
	p.health.Heard()
}

// directProven notes that a probe has passed both ways.
func (p *trunk) directProven() {
	p.directHeard()
	p.health.Proven()
}

// suggestSweep tells the monitor of a change that the node's other links may share.
func (p *trunk) suggestSweep() {
	if p.monitored && !p.down {
		p.node.monitor.cellChanged(p.address(), p.node.now(), p.node.counts.troubled.Load() > SampleSize)
	}
}
