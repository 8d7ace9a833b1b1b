package health

import (
	"time"

	"causeway/internal/transport/timing"
)

const (
	// A link is lossy once lossesToImpair probes have lost packets, each within
	// timing.Memory of the last, at a rate of at least one packet in lossRarity.
	lossesToImpair = 3
	lossRarity     = 400
	// ProbeFlushes is the most writes that probes alone cause between two pings.
	ProbeFlushes = 4
)

// lossRecord finds light loss, which TCP mostly repairs too quickly for a probe to time out.
type lossRecord struct {
	count    int
	segments uint32 // sent since the first of the losses
	until    time.Duration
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
func (c *Conn) forgetLosses(now time.Duration) {
	c.retransmits = newRetransmits(c.Socket.Counters(), now)
	segments, lost := c.Socket.Segments()
	c.atLastProbe = sendCount{flushes: c.Socket.Flushes(), segments: segments, suspected: lost, lost: lost}
}

// CountLosses comes before each probe of the direct link, and looks at what TCP had to repair since the last.
// It ignores a spell in which c carried calls: those may congest a healthy link.
func (l *Link) CountLosses(c *Conn) {
	was, now := c.atLastProbe, sendCount{flushes: c.Socket.Flushes()}
	now.segments, now.suspected = c.Socket.Segments()
	l.measureLoss(c, now.segments, now.suspected)
	now.lost = min(now.suspected, was.suspected)
	now.quiet = now.flushes-was.flushes <= ProbeFlushes
	c.atLastProbe = now
	r := &l.losses
	if l.now >= r.until {
		*r = lossRecord{}
	}
	if !now.quiet {
		return
	}
	r.segments += now.segments - was.segments
	if now.lost <= was.lost || !was.quiet || l.host.Lateness() >= timing.Stall || l.Queued() {
		return
	}
	if r.count == 0 || r.segments > lossRarity*uint32(r.count+1) {
		*r = lossRecord{}
	}
	r.count++
	r.until = l.now + timing.Memory
	l.disturb(l.now)
	l.impaired = l.impaired || r.count >= lossesToImpair
}

// ProbesLost reports whether a probe has lately lost packets.
func (l *Link) ProbesLost() bool { return l.now < l.losses.until }

// lostPackets notes that the direct link has held up a packet by losing it.
func (l *Link) lostPackets() { l.unsoundUntil = l.nodeNow + timing.Memory }

// JustLostPackets reports whether that is so recent that another test would tell nothing.
func (l *Link) JustLostPackets() bool { return l.nodeNow < l.unsoundUntil-timing.Memory/2 }

// OnlyQueues reports whether the direct link has lately had a queue, and has been Sound through it.
func (l *Link) OnlyQueues() bool { return l.Queued() && l.Sound(l.nodeNow) }

// Sound reports whether the direct link works, and has not lately held up a packet by losing it.
func (l *Link) Sound(nodeNow time.Duration) bool {
	if l.queue.path.QueuedAt(nodeNow) {
		return !Bad(l.cell) && l.queue.seldomLoses(nodeNow)
	}
	return l.outage == nil && nodeNow >= l.unsoundUntil
}
