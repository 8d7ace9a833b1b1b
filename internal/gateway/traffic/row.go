package traffic

import (
	"math"
	"slices"
	"time"

	"causeway/internal/cluster/wire"
)

// See journal/design/who-is-hurt.md for these numbers.
const (
	// Every is how often a Table is to be sampled.
	Every = time.Second
	// window is how many samples the rates and waits cover.
	window = 3
	// One wait of stall makes a client slowed.
	stall = time.Second
	// frame is the time of one frame of film.
	frame = 42 * time.Millisecond
	// A client with deep or more requests in flight, on average, makes itself late.
	deep = 16
	// errorsKept is how long after its last error a client that has left is still listed.
	errorsKept = time.Minute
)

// Connection is what a Table asks of a connection, off the path of its requests.
type Connection interface {
	// Unfinished counts its requests that are under way.
	Unfinished() int
	// HeldUp is as in frontend.Session.
	HeldUp() time.Duration
}

// metered is a connection with its meter.
type metered struct {
	Connection
	meter *Meter
	// answered is set if a request has finished since the last sample.
	answered bool
	// stalledSince is the first of the samples in a row that have found requests, with no answer between them.
	stalledSince time.Time
	// over is set once a sample has found it closed and idle. Its last request may be counted a moment later.
	over bool
}

type sample struct {
	wire.Served
	lasted time.Duration
	// backlogged is set if the client was as the sample ended. Its waits then never count as harm.
	backlogged bool
}

// row is one client of one volume.
type row struct {
	conns    []*metered
	attaches int
	current  wire.Served
	began    time.Time // current did
	samples  []sample  // oldest first
	errors   int64
	failedAt time.Time
	// unserved is set from a fault until a request succeeds, or none waits. Errors come only at the deadline, so most samples have none.
	unserved bool
}

// end closes the current sample, and starts the next.
func (r *row) end(now time.Time) *sample {
	r.conns = slices.DeleteFunc(r.conns, func(c *metered) bool { return c.over })
	for _, c := range r.conns {
		closed, unfinished := c.meter.closed.Load(), c.Unfinished()
		waits := unfinished > 0
		r.current.Unfinished += int64(unfinished)
		switch {
		case !waits:
			c.stalledSince = time.Time{}
		case c.answered || c.stalledSince.IsZero():
			c.stalledSince = now
		default:
			r.current.Stalled = max(r.current.Stalled, now.Sub(c.stalledSince))
		}
		c.answered, c.over = false, closed && !waits
	}
	if failed := Errors(&r.current); failed > 0 {
		r.errors, r.failedAt = r.errors+failed, now
	}
	succeeded := Requests(&r.current) > Errors(&r.current)
	r.unserved = !succeeded && r.current.Unfinished > 0 && (r.unserved || faults(&r.current) > 0)
	r.samples = append(slices.Delete(r.samples, 0, max(0, len(r.samples)+1-window)), sample{Served: r.current, lasted: now.Sub(r.began)})
	r.current, r.began = wire.Served{}, now
	last := &r.samples[len(r.samples)-1]
	last.backlogged = r.backlogged()
	return last
}

// recent returns the sum of the samples.
func (r *row) recent() (sum sample) {
	for i := range r.samples {
		Add(&sum.Served, &r.samples[i].Served)
		sum.lasted += r.samples[i].lasted
	}
	return sum
}

func (s *sample) rates() wire.Rates {
	rate := func(n int64) int64 { // a trickle is not shown as nothing
		return max(int64(math.Round(float64(n)/max(s.lasted, Every).Seconds())), min(n, 1))
	}
	return wire.Rates{ReadBytes: rate(s.ReadBytes), WrittenBytes: rate(s.WrittenBytes), Requests: rate(Requests(&s.Served))}
}

// mean is the time that a request took.
func (s *sample) mean() time.Duration { return s.Time / time.Duration(max(Requests(&s.Served), 1)) }

// state says how the client has fared in the last samples.
func (r *row) state() wire.ClientState {
	switch {
	case r.unserved, r.count(func(s *sample) bool { return faults(&s.Served) > 0 }) > 0:
		return wire.ClientFailing
	case r.backlogged():
		return wire.ClientBacklogged
	case r.slowed():
		return wire.ClientSlowed
	}
	return wire.ClientServed
}

// count returns how many samples pass a test.
func (r *row) count(test func(*sample) bool) (n int) {
	for i := range r.samples {
		if test(&r.samples[i]) {
			n++
		}
	}
	return n
}

// backlogged reports whether the client waits behind its own requests: it has many, their answers keep coming, and
// they are late as a rule. A fault looks different: it stops the answers, or delays a few among quick ones.
func (r *row) backlogged() bool {
	queues := func(s *sample) bool { return s.Unfinished >= deep && s.Time > 0 }
	unlike := func(s *sample) bool {
		unanswered := s.Stalled > 0 && s.Time == 0 // on every connection, since a flood's take turns
		return unanswered || s.Time > 0 && s.mean() < frame
	}
	return r.count(queues) > 0 && r.count(unlike) == 0
}

// harmfulWait is the longest of those that were not behind the client's own requests.
func (r *row) harmfulWait() (longest time.Duration) {
	for i := range r.samples {
		if s := &r.samples[i]; !s.backlogged {
			longest = max(longest, longestWait(&s.Served))
		}
	}
	return longest
}

// slowed reports whether the client has stalled, or has been late in every sample without a deep queue of its own.
func (r *row) slowed() bool {
	late := func(s *sample) bool {
		ownDoing := s.backlogged || s.Time >= deep*s.lasted
		return !ownDoing && (s.Longest >= wire.Late || s.mean() >= frame)
	}
	return r.harmfulWait() >= stall || r.count(late) == window
}

func (r *row) connections() int {
	open := r.attaches
	for _, c := range r.conns {
		if !c.meter.closed.Load() {
			open++
		}
	}
	return open
}

// worthListing reports whether the client is connected, or has lately done anything.
func (r *row) worthListing() bool {
	active := slices.ContainsFunc(r.samples, func(s sample) bool { return s.Served != (wire.Served{}) })
	return r.connections() > 0 || active || r.errors > 0 && r.began.Sub(r.failedAt) < errorsKept
}
