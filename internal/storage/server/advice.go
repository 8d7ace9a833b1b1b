package server

import (
	"sync"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
)

// adviser is the server's part in package fair: it times calls, and passes its clients' demands on to each other.
type adviser struct {
	born time.Time // the zero of its clock

	mu    sync.Mutex
	board fair.Board
}

func (a *adviser) now() time.Duration { return time.Since(a.born) }

// arrive takes a call as it comes.
func (a *adviser) arrive(call *link.Request, d fair.Demand) {
	call.Arrived = a.now()
	if d != (fair.Demand{}) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.board.Note(call.Arrived, d)
	}
}

// answer returns what goes with the reply to a call.
func (a *adviser) answer(call *link.Request) wire.Timed {
	now := a.now()
	a.mu.Lock()
	defer a.mu.Unlock()
	return wire.Timed{Arrived: call.Arrived, Answered: now, Advice: a.board.Advice(now)}
}

// timed returns what goes with the reply to a gateway. A write has crossed the followers' ports too.
func (u *unit) timed(q *request) wire.Timed {
	t := u.s.adviser.answer(q.call)
	t.Route.Primary = uint32(u.s.id)
	if !q.IO.Op.Writes() {
		return t
	}
	for _, st := range u.streams {
		const scatter = 0x9e3779b1 // so that few sets of followers have the same number
		// Quick answers that waited for no learner must not widen the window of the writes that need its server.
		if u.replica.Requires(st.to) {
			t.Route.Followers ^= uint32(st.to) * scatter
		}
		t.Onward, t.Advice.Need = max(t.Onward, st.onward), max(t.Advice.Need, st.need)
	}
	return t
}

// noteTrip takes a follower's answer to a change that its writer waits for.
func (st *stream) noteTrip(sent time.Duration, reply []byte) {
	var t wire.Timed
	if len(reply) < wire.AckSize {
		return
	}
	t.Cut(reply[1:])
	trip := fair.AnswerOf(&t, sent, st.u.s.adviser.now()).Trip
	st.peer.mu.Lock()
	defer st.peer.mu.Unlock()
	st.onward, _ = st.peer.gauge.Queues(trip)
	st.need = t.Advice.Need
}
