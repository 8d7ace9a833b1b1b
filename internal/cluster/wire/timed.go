package wire

import (
	"time"

	"causeway/internal/transport/fair"
)

// TimedSize is the length of an encoded Timed.
const TimedSize = 32 + demandSize

// Timed tells a sender's scheduler what its call met. It begins the header of the OK reply to an IO that is Scheduled,
// which a gateway passes on as it is. It also follows the flags in the reply to an Apply.
type Timed struct {
	Route fair.Route
	// Arrived and Answered are on the server's own clock.
	Arrived, Answered time.Duration
	// Onward is how long a write queued on its way to the followers.
	Onward time.Duration
	Advice fair.Demand
}

// Append encodes the message.
func (m *Timed) Append(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(b, m.Route.Primary), m.Route.Followers)
	b = le.AppendUint64(le.AppendUint64(b, uint64(m.Arrived)), uint64(m.Answered))
	return appendDemand(le.AppendUint64(b, uint64(m.Onward)), m.Advice)
}

// Cut decodes the message from the start of b, and returns the rest. Too few bytes give the zero Timed.
func (m *Timed) Cut(b []byte) (rest []byte) {
	if len(b) < TimedSize {
		*m = Timed{}
		return nil
	}
	*m = Timed{
		Route:    fair.Route{Primary: le.Uint32(b), Followers: le.Uint32(b[4:])},
		Arrived:  time.Duration(le.Uint64(b[8:])),
		Answered: time.Duration(le.Uint64(b[16:])),
		Onward:   max(time.Duration(le.Uint64(b[24:])), 0),
		Advice:   parseDemand(b[32:]),
	}
	return b[TimedSize:]
}

// Answer adds the caller's own times.
func (m *Timed) Answer(sent, returned time.Duration) fair.Answer {
	trip := fair.Trip{Sent: sent, Arrived: m.Arrived, Answered: m.Answered, Returned: returned}
	return fair.Answer{Route: m.Route, Trip: trip, Onward: m.Onward, Advice: m.Advice}
}

const demandSize = 5

func appendDemand(b []byte, d fair.Demand) []byte {
	return le.AppendUint32(append(b, byte(d.Need)), d.Use)
}

func parseDemand(b []byte) fair.Demand {
	return fair.Demand{Need: min(fair.Need(b[0]), fair.Behind), Use: le.Uint32(b[1:])}
}
