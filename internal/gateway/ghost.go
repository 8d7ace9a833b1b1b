package gateway

import (
	"slices"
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
	// giveWayFor is how long others wait behind a connection that shows no sign of life.
	giveWayFor = time.Second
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

// place is in the line, for a request that waits or that comes in several pieces. Later writes to
// the same bytes wait for it, or they would keep it asking, and one reply has bytes for three questions.
type place struct {
	span
	doubted bool // another connection has written here since the last proof
	// Nobody waits for it after lapses, which is hold after its last step. That is zero while it waits for others.
	lapses time.Time
	hold   time.Duration
	over   chan struct{}
}

func (t *place) lapsed() bool { return !t.lapses.IsZero() && time.Until(t.lapses) <= 0 }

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

// submit starts a write, unless it has to wait. It then joins its connection's backlog. Submit must
// not wait for the client, who may have more to send before it reads, and acknowledges, anything.
func (g *ghosts) submit(s *seat, j *job) {
	g.mu.Lock()
	piece, whole := spans(j.req)
	if len(s.backlog) == 0 && piece == whole && !g.overwrites(s, whole) && g.ahead(nil, whole) == nil {
		g.start(s, j, j.began)
		g.mu.Unlock()
		j.release()
		return
	}
	if s.backlog = append(s.backlog, j); len(s.backlog) == 1 {
		s.draining.Go(func() { g.drain(s) })
	}
	g.mu.Unlock()
}

// drain starts or refuses each write of a backlog in turn.
func (g *ghosts) drain(s *seat) {
	for more := true; more; {
		g.mu.Lock()
		j := s.backlog[0]
		admitted := g.admit(s, j)
		if admitted {
			began := j.began
			if spared := time.Now().Add(min(reprieve-j.patience, 0)); spared.After(began) { // it has tried no route yet
				began = spared
			}
			g.start(s, j, began)
		}
		if piece, whole := spans(j.req); !admitted || piece.to == whole.to {
			g.leaveLine(s)
		}
		s.backlog[0], s.backlog = nil, s.backlog[1:]
		more = len(s.backlog) > 0
		g.mu.Unlock()
		if admitted {
			j.release()
		} else {
			j.req.Done(nbd.EIO)
		}
	}
}

func spans(req *nbd.Request) (piece, whole span) {
	whole.from, whole.to = req.Whole()
	return span{req.Offset, req.Offset + req.Length}, whole
}

// admit reports whether a write may start: it is no ghost, and its request has
// not failed already. It unlocks g while it waits.
func (g *ghosts) admit(s *seat, j *job) bool {
	if j.req.Failed() {
		return false
	}
	if piece, whole := spans(j.req); s.place == nil || piece.from == whole.from {
		g.leaveLine(s) // if the last request's final piece was turned away before it came here
		g.lineUp(s, &place{span: whole, doubted: g.overwrites(s, whole), hold: giveWayFor})
	}
	return g.prove(s, j)
}

// start is one step with the checks before it.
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

// ahead returns a place to wait for: one that overlaps here and comes before t, or before the line's end.
func (g *ghosts) ahead(t *place, here span) *place {
	for _, other := range g.line {
		if other == t {
			break
		} else if other.overlaps(here) && !other.lapsed() {
			return other
		}
	}
	return nil
}

// lineUp puts a place at the line's end, and unlocks g while it waits for those ahead.
func (g *ghosts) lineUp(s *seat, t *place) {
	s.place, t.over = t, make(chan struct{})
	g.line = append(g.line, t)
	for other := g.ahead(t, t.span); other != nil; other = g.ahead(t, t.span) {
		pause := giveWayFor
		if !other.lapses.IsZero() {
			pause = time.Until(other.lapses)
		}
		g.mu.Unlock()
		select {
		case <-other.over:
		case <-time.After(pause):
		}
		g.mu.Lock()
	}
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

func (g *ghosts) leaveLine(s *seat) {
	if s.place != nil {
		g.line = slices.DeleteFunc(g.line, func(t *place) bool { return t == s.place })
		close(s.place.over)
		s.place = nil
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
