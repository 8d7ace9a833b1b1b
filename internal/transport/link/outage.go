package link

import (
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

const (
	// suspectAfter is the silence at which the outage of a link with no calls begins.
	suspectAfter = timing.Cut / 2
	// lostAfter with no acknowledgement is proof that packets are lost.
	lostAfter = timing.Cut / 3
	// deadAfter is when a link is cut although the other kernel answers, because its process does not.
	deadAfter = 5 * timing.Cut
)

// outage lasts from when the direct link fails to answer until it does.
type outage struct {
	began   time.Duration
	echo    bool // it may be only the last outage, seen on a connection that has not recovered
	struck  bool
	blamed  bool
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
	if p.judge() {
		p.blame()
		p.setCell(cluster.Cut)
		return wait
	}
	lasted := p.clock - p.outage.began
	return min(wait, max(timing.Cut-lasted, lasted/8))
}

// judge reports whether the link is cut. It tells a cut from a slow peer by what a slow process
// cannot cause: its kernel ignoring our packets, or its answering on a detour all the while.
// Such an outage counts against the link even if it is too short to be called a cut.
func (p *Peer) judge() (cut bool) {
	o, w := p.outage, p.observed()
	lasted, late := p.clock-o.began, p.node.lateness()+(p.slack(w)+p.slack(p.carrier))/4
	lost, triedAt := p.muteFor(w) >= lostAfter+4*late, o.began
	if w == nil {
		lost, triedAt = !o.connected && o.dials > 0 && p.clock-o.firstDialAt >= suspectAfter+4*late, o.connectedAt
	}
	if p.mayBeQueued() {
		return false
	}
	if lost && w != nil {
		p.blame()
	}
	overtaken := (w != nil || o.connected) && p.carrier != nil && p.carrier.relayed && p.carrier.heardAt-triedAt >= 2*timing.Cut+16*late
	return lasted >= timing.Cut+2*late && (lost || overtaken || lasted >= deadAfter+32*late)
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
		p.endDials()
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

func (p *Peer) setCell(cell cluster.Cell) {
	was := p.Cell()
	if cell == was {
		return
	}
	p.cell.Store(uint32(cell))
	wait.Signal(p.node.changed)
	if p.monitored && !p.down && was != cluster.Unknown {
		p.node.monitor.cellChanged(p.name, p.node.now(), p.node.counts.troubled.Load() > SampleSize)
	}
	p.node.log.Debug("direct link changed", "peer", p.name, "was", was, "is", cell)
}
