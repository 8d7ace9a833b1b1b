package fair

import (
	"time"

	"causeway/internal/cluster/wire"
)

// Trip is the times of one call. Sent and Returned are on the caller's clock, and the other two on the server's.
type Trip struct{ Sent, Arrived, Answered, Returned time.Duration }

// AnswerOf adds the caller's own times to what a server has said.
func AnswerOf(m *wire.Timed, sent, returned time.Duration) Answer {
	trip := Trip{Sent: sent, Arrived: m.Arrived, Answered: m.Answered, Returned: returned}
	return Answer{Route: m.Route, Trip: trip, Onward: m.Onward, Advice: m.Advice}
}

// held is the time that the call spent in the server.
func (t Trip) held() time.Duration { return min(max(t.Answered-t.Arrived, 0), t.took()) }

func (t Trip) took() time.Duration { return max(t.Returned-t.Sent, 1) }

const (
	// longestBase is a round trip to the other side of the world. Any more is a queue.
	longestBase = 300 * time.Millisecond
	// A base that is in doubt rises by this share of the time that passes.
	baseRise = 100
)

// Gauge finds the queues on the way to one server, and on the way back.
type Gauge struct {
	known bool
	// base is the round trip with no queue: the least that has been seen.
	base time.Duration
	// ahead is the server's clock less the caller's.
	ahead time.Duration
}

// Queues returns how much longer than the base each way of a trip took.
//
// Nothing arrives before it is sent, so each trip bounds the difference between the clocks, and one with no queue fixes it.
// The estimate moves only when it is out of those bounds. That follows a drift, and a server that restarts.
func (g *Gauge) Queues(t Trip) (there, back time.Duration) {
	if !g.known {
		g.known, g.base = true, longestBase
	}
	both := t.took() - t.held()
	g.base = min(g.base, both)
	both -= g.base
	most := t.Arrived - t.Sent - g.base/2
	g.ahead = min(max(g.ahead, most-both), most)
	return most - g.ahead, both - (most - g.ahead)
}

// doubt takes a time for which a delay has outlasted the smallest window. The route may have become longer.
func (g *Gauge) doubt(lasted time.Duration) { g.base = min(g.base+lasted/baseRise, longestBase) }
