package fair

import "time"

// Need is what light clients ask of heavy ones.
type Need uint8

// The needs, from the least.
const (
	Easy    Need = iota
	Delayed      // a light client has met a queue
	Behind       // and cannot keep up
)

// Demand is what a piece says of its client. As a server's advice, it sums up those of all its clients.
type Demand struct {
	Need Need
	// Use is the KiB that a heavy client has lately been served. A light one gives zero.
	Use uint32
}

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
