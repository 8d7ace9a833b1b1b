package health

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

// OftenLost reports whether so many losses among so many segments make a connection lossy.
func OftenLost(segments uint32, lost int32) bool {
	return lost >= lossyAfter && segments <= lossyRarity*uint32(lost)
}

// Counters is a reading of TCP's counts for both directions.
type Counters struct {
	Segments   uint32
	Lost       int32  // sent again, less those that turned out to have arrived twice
	OutOfOrder uint32 // arrived ahead of a gap
}

// retransmits counts the losses that TCP has repaired on a carrier. TCP repairs most losses in less
// time than makes a stall, but a large request meets many of them. So a
// carrier that keeps losing packets is left before it stalls.
type retransmits struct {
	reading Counters
	clean   Counters // the last reading before the losses
	cleanAt time.Duration
	holes   int32 // readings since then that found bytes arriving out of order
	lossy   bool  // until a lossyWithin passes without enough losses
	losing  bool  // the present silence is not for a slow peer to explain
}

func newRetransmits(now Counters, at time.Duration) retransmits {
	return retransmits{reading: now, clean: now, cleanAt: at}
}

// note takes a reading, and reports whether the losses since the clean one make it lossy.
func (r *retransmits) note(now Counters, at time.Duration) bool {
	if now.OutOfOrder != r.reading.OutOfOrder {
		r.holes++
	}
	r.reading = now
	losses := now.Lost - r.clean.Lost + r.holes
	if OftenLost(now.Segments-r.clean.Segments, losses) {
		r.clean, r.cleanAt, r.holes = now, at, 0
		return true
	}
	if at-r.cleanAt > lossyWithin || losses <= 0 && !r.lossy {
		*r = newRetransmits(now, at)
	}
	return false
}

// Lossy reports whether c keeps losing packets as a carrier.
func (c *Conn) Lossy() bool { return c.retransmits.lossy }

// Gapped reports whether bytes have arrived behind a gap since the ping.
// The peer has then answered, and its answer waits for TCP.
func (c *Conn) Gapped() bool {
	return c.Socket.Counters().OutOfOrder != c.retransmits.reading.OutOfOrder
}

// countRetransmits is called at pings and pongs, so it costs nothing while bytes flow freely.
//
// A lossy carrier earns a strike, which keeps calls off the route for a while. It blames nobody: the loss
// may be the calls' own congestion, and the probes that follow on the idle link will tell.
func (l *Link) countRetransmits(c *Conn) {
	if c != l.host.Carrier() || !l.host.Wanted() {
		return
	}
	frequent := c.retransmits.note(c.Socket.Counters(), l.now)
	if frequent && !c.Lossy() && !l.Queued() {
		c.retransmits.lossy = true
		l.host.SawLoss()
		l.addStrike(l.now)
	}
}

// diagnose asks the kernel whether the carrier's silence is the network's doing.
// A slow process neither leaves bytes unacknowledged nor sends them out of order.
func (l *Link) diagnose(c *Conn) {
	r := &c.retransmits
	switch {
	case l.Quiet(c) < timing.Stall || l.Queued():
		r.losing = false
	case !r.losing && !l.stalled:
		r.losing = c.Socket.AcksOverdue(timing.Stall) || c.Gapped()
		if r.losing {
			l.host.SawLoss()
		}
	}
}
