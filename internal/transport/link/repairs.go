package link

import (
	"time"

	"causeway/internal/transport/timing"
)

const (
	// A carrier is lossy when it has lost lossyAfter packets within lossyWithin, and at least one in lossyRarity.
	lossyAfter  = 3
	lossyWithin = timing.Retry
	lossyRarity = 50
)

// repairCount counts the losses that TCP has repaired on a carrier. TCP repairs most losses in less
// time than makes a stall, but a large request meets many of them. So a
// carrier that keeps losing packets is left before it stalls.
type repairCount struct {
	reading repairs
	clean   repairs // the last reading before the losses
	cleanAt time.Duration
	holes   int32 // readings since then that found bytes arriving out of order
	lossy   bool  // until a lossyWithin passes without enough losses
	losing  bool  // the present silence is not for a slow peer to explain
}

func newRepairCount(now repairs, at time.Duration) repairCount {
	return repairCount{reading: now, clean: now, cleanAt: at}
}

// note takes a reading, and reports whether the losses since the clean one make it lossy.
func (g *repairCount) note(now repairs, at time.Duration) bool {
	if now.disordered != g.reading.disordered {
		g.holes++
	}
	g.reading = now
	losses := now.lost - g.clean.lost + g.holes
	if losses >= lossyAfter && now.segments-g.clean.segments <= lossyRarity*uint32(losses) {
		g.clean, g.cleanAt, g.holes = now, at, 0
		return true
	}
	if at-g.cleanAt > lossyWithin || losses <= 0 && !g.lossy {
		*g = newRepairCount(now, at)
	}
	return false
}

// countRepairs is called at pings and pongs, so it costs nothing while bytes flow freely.
func (p *Peer) countRepairs(c *conn) {
	if c == p.carrier && p.wanted && c.note(c.sock.repairs(), p.clock) && !c.lossy && !p.queued() {
		c.lossy = true
		p.turnedLossy(c)
	}
}

// turnedLossy keeps calls off the route for a while. It blames nobody: the loss may be the calls' own
// congestion, and the probes that follow on the idle link will tell.
func (p *Peer) turnedLossy(c *conn) {
	p.node.rto.shorten()
	p.addStrike(p.clock)
}

// diagnose asks the kernel whether the carrier's silence is the network's doing.
// A slow process neither leaves bytes unacknowledged nor sends them out of order.
func (p *Peer) diagnose(c *conn) {
	if p.quiet(c) < timing.Stall || p.queued() {
		c.losing = false
	} else if !c.losing && !p.stalled {
		if c.losing = c.sock.overdue(timing.Stall) || c.gapped(); c.losing {
			p.node.rto.shorten()
		}
	}
}
