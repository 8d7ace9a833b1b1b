package link

import (
	"time"

	"causeway/internal/transport/timing"
)

const (
	// A link is lossy once lossesToImpair probes have lost packets, each within
	// timing.Memory of the last, at a rate of at least one packet in lossRarity.
	lossesToImpair = 3
	lossRarity     = 400
	// probeFlushes is the most writes that probes alone cause between two pings.
	probeFlushes = 4
)

// lossRecord finds light loss, which TCP mostly repairs too quickly for a probe to time out.
type lossRecord struct {
	losses    int
	segments  uint32 // sent since the first of the losses
	lossUntil time.Duration
}

// sendCount is a reading of one connection's counters.
type sendCount struct {
	quiet    bool // no calls since the reading before
	flushes  uint64
	segments uint32
	// A segment that was only late is soon reported to have arrived twice, so
	// one counts as lost only when two readings have suspected it.
	suspected, lost int32
}

// forgetLosses leaves out what TCP has sent again so far. An outage that has been counted as one must not come back as
// light loss: in a wide fault the readings that would show that are many seconds after the heal.
func (c *conn) forgetLosses(now time.Duration) {
	c.repairCount = newRepairCount(c.sock.repairs(), now)
	segments, lost := c.sock.segments()
	c.atLastProbe = sendCount{flushes: c.flushes.Load(), segments: segments, suspected: lost, lost: lost}
}

// countLosses looks at what TCP had to repair since w was last probed. It
// ignores a spell in which w carried calls: those may congest a healthy link.
func (p *Peer) countLosses(w *conn) {
	was, now := w.atLastProbe, sendCount{flushes: w.flushes.Load()}
	now.segments, now.suspected = w.sock.segments()
	now.lost = min(now.suspected, was.suspected)
	now.quiet = now.flushes-was.flushes <= probeFlushes
	w.atLastProbe = now
	if p.clock >= p.lossUntil {
		p.lossRecord = lossRecord{}
	}
	if !now.quiet {
		return
	}
	p.segments += now.segments - was.segments
	if now.lost <= was.lost || !was.quiet || p.node.lateness() >= timing.Stall || p.queued() {
		return
	}
	if p.losses == 0 || p.segments > lossRarity*uint32(p.losses+1) {
		p.lossRecord = lossRecord{}
	}
	p.losses++
	p.lossUntil = p.clock + timing.Memory
	p.disturb(p.clock)
	p.impaired = p.impaired || p.losses >= lossesToImpair
}
