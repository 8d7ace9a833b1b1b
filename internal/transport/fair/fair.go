// Package fair schedules one direction of a server's port and disk among its clients. It is a pure core, with no
// locks, clocks or I/O. No right answer rests on it.
//
// A gateway asks for a credit before it sends a large piece, and says afterwards how long the piece took.
// The server keeps a window of bytes under way, sized so that pieces wait only a few milliseconds in any queue,
// and gives each credit to the client that has lately used least.
package fair

import (
	"math"
	"os"
	"slices"
	"strconv"
	"time"
)

// Try reads an experiment's setting from the environment.
func Try(name string, usual int64) int64 {
	if n, err := strconv.ParseInt(os.Getenv("FAIR_"+name), 10, 64); err == nil {
		return n
	}
	return usual
}

var (
	target      = time.Duration(Try("TARGET", 4000)) * time.Microsecond
	memory      = time.Duration(Try("MEMORY", 100)) * time.Millisecond
	aging       = time.Duration(Try("AGING", 200)) * time.Millisecond
	mostBacklog = Try("BACKLOG", 8) << 20
	// LeastPiece is the smallest credit.
	LeastPiece = Try("PIECE", 32) << 10
	// A client may fill so many times the window, if its use is under overdraft percent of another's.
	overdraft = Try("OVERDRAFT", 80)
	times     = Try("TIMES", 4)
)

const (
	mostPiece, mostWindow = 1 << 20, 2 << 20
	// expiry takes back a credit whose gateway may have died.
	expiry = 2 * time.Second
	// baseMemory is how long the quickest piece counts as the time that one takes with no queue.
	baseMemory = 10 * time.Second
)

// Usage is what a client has lately used of the whole cluster. Its gateway keeps it, since one server sees only a part.
type Usage struct {
	bytes float64
	at    time.Duration
}

// Add takes bytes that have been sent or asked of a server.
func (u *Usage) Add(now time.Duration, bytes int64) {
	u.bytes, u.at = u.bytes*math.Exp(-float64(now-u.at)/float64(memory))+float64(bytes), now
}

// Use is by what a client is ranked. Its backlog counts too, or a flood would go first until it had a history.
func (u *Usage) Use(now time.Duration, backlog int64) int64 {
	u.Add(now, 0)
	return int64(u.bytes) + min(backlog, mostBacklog)
}

// Client names one of a gateway's connections.
type Client uint64

// Credit lets a client send one piece.
type Credit[T any] struct {
	Ask    T
	Ticket uint64
	Bytes  int64
}

// Scheduler is one direction of one server. T is how the owner answers a request for a credit.
type Scheduler[T any] struct {
	window, underWay int64
	clients          []*client[T]
	granted          []grant[T] // oldest first
	base, nextBase   time.Duration
	filledAt         time.Duration
	baseAt           time.Duration
	target           time.Duration
}

type client[T any] struct {
	id            Client
	use, underWay int64
	toldAt        time.Duration
	asks          []waiting[T]
}

type waiting[T any] struct {
	ticket uint64
	ask    T
}

// rank is the client's use, which falls while it waits. So it goes first in the end, whatever it last told.
func (c *client[T]) rank(now time.Duration) float64 {
	return float64(c.use) * math.Exp(-float64(now-c.toldAt)/float64(aging))
}

type grant[T any] struct {
	to     *client[T]
	ticket uint64
	bytes  int64
	at     time.Duration
	filled bool // the window was at least half full
}

// New returns a Scheduler that knows nothing of its port. Its pieces may wait so much more, as writes do for syncs.
func New[T any](more time.Duration) *Scheduler[T] {
	return &Scheduler[T]{target: target + more, window: 4 * LeastPiece, base: time.Hour, nextBase: time.Hour}
}

// Window returns how many bytes may be under way.
func (s *Scheduler[T]) Window() int64 { return s.window }

// Ask queues a request for a credit, and takes the client's present use. A link sends a call again after a detour, and loses
// the answer to the first. So a ticket that is known replaces its credit, or else its request, which Ask returns.
func (s *Scheduler[T]) Ask(now time.Duration, id Client, ticket uint64, use int64, ask T) (replaced T, ok bool) {
	s.Done(now, ticket, use, 0)
	i := slices.IndexFunc(s.clients, func(c *client[T]) bool { return c.id == id })
	if i < 0 {
		i, s.clients = len(s.clients), append(s.clients, &client[T]{id: id})
	}
	c := s.clients[i]
	c.use, c.toldAt = use, now
	if i := slices.IndexFunc(c.asks, func(w waiting[T]) bool { return w.ticket == ticket }); i >= 0 {
		replaced, c.asks[i].ask = c.asks[i].ask, ask
		return replaced, true
	}
	c.asks = append(c.asks, waiting[T]{ticket, ask})
	return replaced, false
}

// Next returns the next credit to give, if there is room for one.
func (s *Scheduler[T]) Next(now time.Duration) (credit Credit[T], ok bool) {
	for len(s.granted) > 0 && now-s.granted[0].at >= expiry {
		s.release(0)
	}
	if now-s.filledAt > 100*time.Millisecond { // a window that is not in use goes stale
		s.window, s.filledAt = max(s.window/4, min(s.window, 8*LeastPiece)), now
	}
	if s.underWay >= s.window {
		s.filledAt = now
	}
	var least *client[T]
	for _, c := range s.clients {
		if len(c.asks) > 0 && (least == nil || c.rank(now) < least.rank(now)) {
			least = c
		}
	}
	if least == nil || !s.hasRoom(least) {
		return credit, false
	}
	credit = Credit[T]{least.asks[0].ask, least.asks[0].ticket, min(max(s.window/4/LeastPiece, 1)*LeastPiece, mostPiece)}
	least.asks = least.asks[1:]
	least.underWay += credit.Bytes
	s.underWay += credit.Bytes
	s.granted = append(s.granted, grant[T]{least, credit.Ticket, credit.Bytes, now, 2*s.underWay >= s.window})
	return credit, true
}

// hasRoom lets a client overdraw the window while a much heavier one is here, whose pieces may have shrunk it.
func (s *Scheduler[T]) hasRoom(c *client[T]) bool {
	heavier := func(other *client[T]) bool { return 100*c.use < overdraft*other.use }
	return s.underWay < s.window || s.underWay < times*s.window && slices.ContainsFunc(s.clients, heavier)
}

// Done takes back a credit whose piece took so long, or zero if it was not served.
func (s *Scheduler[T]) Done(now time.Duration, ticket uint64, use int64, took time.Duration) {
	i := slices.IndexFunc(s.granted, func(g grant[T]) bool { return g.ticket == ticket })
	if i < 0 {
		return
	}
	g := s.granted[i]
	g.to.use, g.to.toldAt = use, now
	s.release(i)
	if took == 0 {
		return
	}
	if now-s.baseAt >= baseMemory {
		s.base, s.nextBase, s.baseAt = s.nextBase, time.Hour, now
	}
	s.base, s.nextBase = min(s.base, took), min(s.nextBase, took)
	// As in LEDBAT, the window moves by how far the delay is from the target: in each round trip, up by an eighth at most, or down by half.
	off := max(float64(s.target-(took-s.base))/float64(s.target), -4)
	if off < 0 || g.filled {
		s.window = min(max(s.window+int64(off*float64(g.bytes)/8), 2*LeastPiece), mostWindow)
	}
}

func (s *Scheduler[T]) release(i int) {
	g := s.granted[i]
	s.granted = slices.Delete(s.granted, i, i+1)
	s.underWay -= g.bytes
	g.to.underWay -= g.bytes
	s.clients = slices.DeleteFunc(s.clients, func(c *client[T]) bool { return c.underWay == 0 && len(c.asks) == 0 })
}
