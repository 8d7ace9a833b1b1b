package gateway

import (
	"slices"
	"time"

	"causeway/internal/nbd"
)

// This is how writes wait for the proof that ghost.go asks of them: in their
// connection's backlog, and in a line with other connections' writes to the same bytes.

// giveWayFor is how long others wait behind a connection that shows no sign of life.
const giveWayFor = time.Second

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

func (g *ghosts) leaveLine(s *seat) {
	if s.place != nil {
		g.line = slices.DeleteFunc(g.line, func(t *place) bool { return t == s.place })
		close(s.place.over)
		s.place = nil
	}
}
