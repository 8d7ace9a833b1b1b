package gateway

import (
	"sync"
	"time"

	"causeway/internal/nbd"
)

const (
	// rememberedWrites is how far back a connection's write is compared with the others'.
	rememberedWrites = 1024
	// markEvery is how many writes a connection makes between looks at its acknowledgements.
	markEvery = 64
	// closeLag is how far a proxy may let a connection's close trail its last bytes.
	closeLag = 5 * time.Millisecond
)

// ghosts catches writes that the network held while their client gave the
// connection up, and wrote the same bytes again through another to this gateway.
//
// The two connections are one writer, as multi-conn needs, so the numbers on
// such a write would make it look new. The rule is therefore: a write goes on
// top of another connection's only if its own connection was still open, at the
// client's end, after that other write had arrived here. The client then made
// the other write before it gave this one up, if it ever did, and NBD lets
// writes that are in flight together land in either order.
//
// The proof is that the client's TCP acknowledged a byte that was sent after
// that arrival. Ordinary replies supply it as they go. Failing that, the write
// waits for a round trip, and is refused if the connection ends instead.
// The constants bear only on how often and how long writes wait.
type ghosts struct {
	mu          sync.Mutex
	open, joins int // connections now, and ever
	// count numbers the writes that arrived while several connections were open.
	count  uint64
	recent []arrival // write n is at n % rememberedWrites
	// line holds, oldest first, the connections that are in the middle of a request.
	line []*place
}

// span is a range of bytes.
type span struct{ from, to int64 }

func (s span) overlaps(o span) bool { return s.from < o.to && o.from < s.to }

type arrival struct {
	span
	by *seat
}

// seat is one connection. The lock of its ghosts guards it.
type seat struct {
	// The client had the connection open after the first outlived writes had arrived.
	outlived uint64
	// It will be known to have outlived marked, once more than markedAt bytes are acknowledged.
	marked, markedAt uint64
	writes           int // since the mark
	joins            int // as of the last round trip
	place            *place
	// backlog is its writes that have not started, in order. The connection's limits bound it.
	backlog  []*job
	draining sync.WaitGroup
}

func (g *ghosts) join(s *seat) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open++; g.open > 1 && g.recent == nil {
		g.recent = make([]arrival, rememberedWrites)
	}
	g.joins++
	// The handshake is not over, so the client has yet to send anything.
	s.outlived, s.joins = g.count, g.joins
}

// leave returns once each of the connection's writes has started or been refused.
func (g *ghosts) leave(s *seat) {
	s.draining.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open--
	g.leaveLine(s)
}

// start records a write and submits it. The caller has not unlocked g since it
// found no doubt, so no other write has come between.
func (g *ghosts) start(s *seat, j *job, began time.Time) {
	piece, _ := spans(j.req)
	g.record(s, piece)
	j.start(began)
	g.mark(s, j.req)
}

// overwrites reports whether another connection may have written here since the last proof.
func (g *ghosts) overwrites(s *seat, here span) bool {
	if g.count-s.outlived > rememberedWrites {
		return true
	}
	for n := s.outlived; n < g.count; n++ {
		if a := &g.recent[n%rememberedWrites]; a.overlaps(here) && a.by != s {
			return true
		}
	}
	return false
}

// prove removes the doubt about a place, if it can. It unlocks g while it waits.
func (g *ghosts) prove(s *seat, j *job) bool {
	for {
		if t := s.place; t.lapsed() { // it was only slow, so it is given longer this time
			g.leaveLine(s)
			g.lineUp(s, &place{span: t.span, doubted: t.doubted, hold: j.patience})
		}
		if s.place.lapses = time.Now().Add(s.place.hold); !s.place.doubted {
			return true
		}
		count, joins := g.count, g.joins
		s.place.doubted = false
		g.mu.Unlock()
		// A proxy acknowledges for a client that has left, but passes its close on.
		attended := j.attended() && (joins == s.joins || !j.req.Abandoned(closeLag))
		g.mu.Lock()
		if !attended {
			return false
		}
		s.outlived, s.joins = count, joins
	}
}

// attended asks the client's TCP. If earlier writes have used up the bytes to ask with, their replies bring more.
func (j *job) attended() bool {
	for {
		replyDue := j.e.writes.Load() > 0
		if j.req.Attended(j.patience) {
			return true
		} else if !replyDue || !j.req.Delivered().Open {
			return false
		}
	}
}

func (g *ghosts) record(s *seat, written span) {
	if g.open == 1 {
		return
	}
	if s.outlived == g.count { // its own writes need no proof
		s.outlived++
	}
	g.recent[g.count%rememberedWrites] = arrival{written, s}
	g.count++
	for _, t := range g.line {
		t.doubted = t.doubted || t != s.place && t.overlaps(written)
	}
}

// mark takes the proof that replies have supplied, and notes where the next begins.
func (g *ghosts) mark(s *seat, req *nbd.Request) {
	if s.writes++; s.writes < markEvery || s.outlived == g.count || s.joins != g.joins {
		return
	}
	s.writes = 0
	if d := req.Delivered(); d.Open && d.Acknowledged > s.markedAt {
		s.outlived = max(s.outlived, s.marked)
		s.marked, s.markedAt = g.count, d.Sent
	}
}
