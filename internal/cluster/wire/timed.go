package wire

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

// Route names the servers that a piece's data crosses. The zero Route stands for any that is not yet known.
type Route struct {
	Primary uint32
	// Followers is any number that differs with the servers to which a write is passed on.
	Followers uint32
}

// TimedSize is the length of an encoded Timed.
const TimedSize = 32 + demandSize

// Timed tells a sender's scheduler what its call met. It begins the header of the OK reply to an IO that is Scheduled,
// which a gateway passes on as it is. It also follows the flags in the reply to an Apply.
type Timed struct {
	Route Route
	// Arrived and Answered are on the server's own clock.
	Arrived, Answered time.Duration
	// Onward is how long a write queued on its way to the followers.
	Onward time.Duration
	Advice Demand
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
		Route:    Route{Primary: le.Uint32(b), Followers: le.Uint32(b[4:])},
		Arrived:  time.Duration(le.Uint64(b[8:])),
		Answered: time.Duration(le.Uint64(b[16:])),
		Onward:   max(time.Duration(le.Uint64(b[24:])), 0),
		Advice:   parseDemand(b[32:]),
	}
	return b[TimedSize:]
}

const demandSize = 5

func appendDemand(b []byte, d Demand) []byte {
	return le.AppendUint32(append(b, byte(d.Need)), d.Use)
}

func parseDemand(b []byte) Demand {
	return Demand{Need: min(Need(b[0]), Behind), Use: le.Uint32(b[1:])}
}
