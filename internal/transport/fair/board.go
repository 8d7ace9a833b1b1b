package fair

import (
	"time"

	"causeway/internal/cluster/wire"
)

// These travel with each piece and its answer, so package wire defines them.
type (
	// Need is what light clients ask of heavy ones.
	Need = wire.Need
	// Demand is what a piece says of its client.
	Demand = wire.Demand
	// Route names the servers that a piece's data crosses.
	Route = wire.Route
)

// The needs, from the least.
const Easy, Delayed, Behind = wire.Easy, wire.Delayed, wire.Behind

const (
	// delayedLasts is long, since short queues are what keeps a client from being delayed again.
	delayedLasts = time.Second
	// behindLasts covers the time between two pieces of a client that is behind.
	behindLasts = 40 * time.Millisecond
	// usePieces is how many pieces the advised use is the mean of.
	usePieces = 64
)

// Board is a server's memory of the demands that have reached it.
type Board struct {
	delayedUntil, behindUntil, heavyUntil time.Duration
	use                                   float64
}

// Note takes a piece's demand.
func (b *Board) Note(now time.Duration, d Demand) {
	if d.Need >= Delayed {
		b.delayedUntil = now + delayedLasts
	}
	if d.Need >= Behind {
		b.behindUntil = now + behindLasts
	}
	if d.Use > 0 {
		if now >= b.heavyUntil { // an earlier flood's says nothing of this one
			b.use = float64(d.Use)
		}
		b.heavyUntil = now + delayedLasts
		b.use += (float64(d.Use) - b.use) / usePieces
	}
}

// Advice returns what goes with an answer.
func (b *Board) Advice(now time.Duration) Demand {
	var advice Demand
	if now < b.heavyUntil {
		advice.Use = max(uint32(b.use), 1)
	}
	switch {
	case now < b.behindUntil:
		advice.Need = Behind
	case now < b.delayedUntil:
		advice.Need = Delayed
	}
	return advice
}
