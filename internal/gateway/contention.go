package gateway

import (
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// The managers refuse a gateway's receipt if somebody else has told them one since it asked, and each refusal costs a repeat.
// That is another gateway, or else the primary, for requests that this gateway has left to it. This file only chooses
// who makes a unit's rounds, and when to ask. Every choice is safe.

// After a refusal the rounds are left to the primary for mostContended. An owner's likelier rival is that primary
// itself, so its time begins at leastContended, and doubles for as long as refusals go on.
const leastContended, mostContended = timing.Stall, 5 * timing.Retry

// tripsToHandBack covers the primary's two rounds and the gateway's next two, each of which first waits for the one in flight.
const tripsToHandBack = 6

// contention is one unit's. Its times are on the admission's clock.
type contention struct {
	// The rounds are left to the primary until a time, which ends a span of lasts.
	until, lasts time.Duration
	// serverToldAt is when a reply last came for which the primary had made the rounds, or zero.
	serverToldAt time.Duration
}

// isOwners holds also while the gateway hears no leader, which is when the managers are likeliest to be late.
func (r *rounds) isOwners(p *piece) bool {
	tenure := r.tenures[p.io.Unit.Volume()]
	return tenure != nil && tenure.Owner != 0 && (p.io.Writer.Generation == tenure.Owner || p.insight.writer != nil)
}

func (c *contention) noteRefused(now time.Duration, ofOwner bool) {
	switch soonAgain := c.lasts > 0 && now-c.until < timing.Retry; {
	case now < c.until: // its piece was sent before that began
		return
	case !ofOwner:
		c.lasts = mostContended
	case soonAgain:
		c.lasts = min(2*c.lasts, mostContended)
	default:
		c.lasts = leastContended
	}
	c.until = now + c.lasts
}

// isOutdated reports whether an owner's piece should ask again, since its primary is still telling of earlier ones.
// A unit that always has a write under way would otherwise never get its rounds back. The wait is about a write's time, with its rounds.
func (w *roundWait) isOutdated(now time.Duration) bool {
	r, unit := w.rounds, w.rounds.routes.units[w.p.io.Unit]
	if unit == nil || !r.isOwners(w.p) {
		return false
	}
	toldAt := unit.rounds().contention.serverToldAt
	patience := max(2*timing.Tick, timing.LateTimes*r.routes.lateWrites.usual.Value()) + tripsToHandBack*r.routes.member.Rounds().UsualTrip()
	switch {
	case toldAt == 0, now-toldAt > patience, w.askTook > patience:
		return false
	case toldAt >= w.began:
		return true
	}
	for p := range r.d.pieces.all() {
		if p.io.Unit == w.p.io.Unit && p.io.Rounds == wire.ByServer {
			return true
		}
	}
	return false
}
