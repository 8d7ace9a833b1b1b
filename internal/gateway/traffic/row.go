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
	// A client with deep or more requests in flight, on average, makes itself late.
	deep = 16
	// errorsKept is how long after its last error a client that has left is still listed.
	errorsKept = time.Minute
)

// Connection is what a Table asks of a connection, off the path of its requests.
type Connection interface {
	// Unfinished reports whether it has requests under way.
	Unfinished() bool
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
}

// end closes the current sample, and starts the next.
func (r *row) end(now time.Time) *sample {
	r.conns = slices.DeleteFunc(r.conns, func(c *metered) bool { return c.over })
	for _, c := range r.conns {
		closed, waits := c.meter.closed.Load(), c.Unfinished()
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
	r.samples = append(slices.Delete(r.samples, 0, max(0, len(r.samples)+1-window)), sample{r.current, now.Sub(r.began)})
	r.current, r.began = wire.Served{}, now
	return &r.samples[len(r.samples)-1]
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
	rate := func(n int64) int64 { return int64(math.Ceil(float64(n) / max(s.lasted, Every).Seconds())) }
	return wire.Rates{ReadBytes: rate(s.ReadBytes), WrittenBytes: rate(s.WrittenBytes), Requests: rate(Requests(&s.Served))}
}

// slowed reports whether the client has stalled, or has been late in every sample without a deep queue of its own.
func (r *row) slowed() bool {
	times := 0
	for i := range r.samples {
		s := &r.samples[i]
		if longestWait(&s.Served) >= stall {
			return true
		}
		if s.Longest >= wire.Late && s.Time < deep*s.lasted {
			times++
		}
	}
	return times == window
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
