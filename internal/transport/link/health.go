package link

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// managerLeeway is the extra patience with a manager. No I/O waits for one, and when
// it hiccups the whole fleet would otherwise look for it at once.
const managerLeeway = 3 * timing.Stall

// healthHost is a health.Host. It needs the trunk's lock.
type healthHost struct{ p *trunk }

func (h healthHost) Carrier() *health.Conn           { return h.p.carrier.record() }
func (h healthHost) Observed() *health.Conn          { return h.p.observed().record() }
func (h healthHost) Wanted() bool                    { return h.p.wanted }
func (h healthHost) Lateness() time.Duration         { return h.p.node.lateness() }
func (h healthHost) RepeatedLateness() time.Duration { return h.p.node.repeatedLateness() }
func (h healthHost) CrowdExcuse() time.Duration      { return h.p.node.crowdExcuse() }
func (h healthHost) StarvedExcuse() time.Duration    { return h.p.starvedExcuse() }
func (h healthHost) SawLoss()                        { h.p.node.rto.shorten() }

func (h healthHost) SawQueue(trip time.Duration) {
	h.p.node.allowance.extend(h.p.readAt, health.SlackTrips*trip)
}

func (h healthHost) Leeway() time.Duration {
	p := h.p
	leeway := p.steering.soundLeeway()
	if p.steering.waitsForRepairs() {
		leeway += lossyLeeway
	}
	if p.carrier.remote.Role == cluster.Manager && p.node.self.Role != cluster.Manager {
		leeway += managerLeeway
	}
	return leeway
}

func (h healthHost) CellChanged(was, is cluster.Cell) {
	p := h.p
	p.cell.Store(uint32(is))
	if p.monitored {
		p.reportChange()
	}
	if was == cluster.Up || was == cluster.Impaired && is == cluster.Cut {
		p.suggestSweep()
	}
	p.node.log.Debug("direct link changed", "peer", p.name, "was", was, "is", is)
}

// record returns nil for a nil connection.
func (c *conn) record() *health.Conn {
	if c == nil {
		return nil
	}
	return &c.health
}

func (p *trunk) quiet(c *conn) time.Duration   { return p.health.Quiet(c.record()) }
func (p *trunk) slack(c *conn) time.Duration   { return p.health.Slack(c.record()) }
func (p *trunk) unacked(c *conn) time.Duration { return p.health.Unacked(c.record()) }

// listen reports whether bytes have arrived on c since it was last asked.
func (p *trunk) listen(c *conn) bool {
	reads := c.sock.reads.Load()
	if reads != c.seenReads {
		c.seenReads = reads
		p.health.Received(&c.health)
		return true
	}
	if p.quiet(c) >= timing.Stall && (c.working.Load() || c.sock.waiting()) {
		p.health.Excuse(&c.health) // it is our own reader that is behind
	}
	return false
}

// ping sends one, unless one is unanswered. It has less padding than is wanted if the budget has run out.
func (p *trunk) ping(c *conn, wanted uint32) {
	if !p.health.Ping(&c.health) {
		return
	}
	size, paid := p.node.affordPadding(wanted, leastProbe, forWatching)
	c.early, c.visiting, c.paid = false, false, paid
	c.send(framePing, nil, padding(size))
}

// pingHealthy is ping for a routine visit.
func (p *trunk) pingHealthy(c *conn) {
	if p.health.Ping(&c.health) {
		c.early, c.visiting = false, true
		c.sendTagged(framePing, tagVisit, nil, padding(p.visitPadding(visitBurst)))
	}
}
