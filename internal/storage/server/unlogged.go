package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// If every copy is put back and every gateway forgets, only the log can tell, and only of the writes that it has heard of.
// Their floors ride on the reports, and are committed in about a second. When that takes longer, the server holds
// back its acknowledgements, so that those which the log lacks never span more than unloggedSpan.
// To a gateway, a reply that is held is only late.
//
// Clients go on without a leader. So nothing is held unless one is answering, and can commit.
const (
	unloggedSpan = 2 * time.Second
	// askLoggedEvery paces the questions to the leader, which is not answering once it has left them open for leaderQuiet.
	askLoggedEvery, leaderQuiet = 200 * time.Millisecond, time.Second
	// logStuck is how far behind a log must be to count as one that cannot commit.
	logStuck = 10 * time.Second
	// keptRounds bounds unlogged.rounds while there is no leader.
	keptRounds = 32
)

// unlogged knows how long ago the server acknowledged the first write that the log may lack.
type unlogged struct {
	wake chan struct{} // there is such a write

	mu sync.Mutex
	// rounds are the reports that carried such writes, oldest first. fresh is the first write since the last of them, or zero.
	rounds []round
	fresh  time.Time
	// number is the last round's. It starts at random, so that no other process's is taken for one of these.
	number uint64
	// The leader has been answering from ledSince, and last did so at answered.
	ledSince, answered time.Time
	held               []heldReply
}

type round struct {
	number uint64
	first  time.Time
}

type heldReply struct {
	call   *link.Request
	header []byte
}

func (l *unlogged) init() { l.wake, l.number = make(chan struct{}, 1), rand.Uint64()>>1 }

// oldest returns the zero Time if the log lacks nothing.
func (l *unlogged) oldest() time.Time {
	if len(l.rounds) > 0 {
		return l.rounds[0].first
	}
	return l.fresh
}

func (l *unlogged) mustHold(now time.Time) bool {
	oldest := l.oldest()
	if oldest.IsZero() || now.Sub(l.answered) > leaderQuiet {
		return false
	}
	behind := min(now.Sub(oldest), now.Sub(l.ledSince))
	return behind >= unloggedSpan && behind < logStuck
}

func (l *unlogged) noteWrite(now time.Time) {
	if l.fresh.IsZero() {
		l.fresh = now
		wait.Signal(l.wake)
	}
}

// hold takes a write's acknowledgement, and reports whether it has kept it for later. If not, the caller sends it.
func (l *unlogged) hold(call *link.Request, header []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.noteWrite(now)
	if !l.mustHold(now) {
		return false
	}
	l.held = append(l.held, heldReply{call, slices.Clone(header)})
	return true
}

// release returns the acknowledgements that may go now, or all of them.
func (l *unlogged) release(all bool) (free []heldReply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if all || !l.mustHold(time.Now()) {
		free, l.held = l.held, nil
	}
	return free
}

// beginReport returns the wire.Status.Round of a report whose floors are about to be gathered.
func (l *unlogged) beginReport() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.oldest().IsZero() {
		return 0
	}
	if !l.fresh.IsZero() {
		if len(l.rounds) < keptRounds {
			l.rounds = append(l.rounds, round{first: l.fresh})
		}
		l.number++
		l.rounds[len(l.rounds)-1].number, l.fresh = l.number, time.Time{}
	}
	return l.number
}

// takeAnswer takes the leader's word of the last round that is in the log. A report has all the floors that earlier ones had.
func (l *unlogged) takeAnswer(logged uint64, ledSince time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ledSince, l.answered = ledSince, time.Now()
	if logged <= l.number {
		l.rounds = slices.DeleteFunc(l.rounds, func(r round) bool { return r.number <= logged })
	}
}

// pending reports whether the log may lack a write, and whether a report has carried it or should have.
func (l *unlogged) pending() (lacks, reported bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lacks = !l.oldest().IsZero()
	return lacks, len(l.rounds) > 0 || lacks && time.Since(l.fresh) > wire.ReportEvery
}

// followLog asks the leader how far the log has come, for as long as it may lack a write, and lets held acknowledgements go.
func (s *Server) followLog() {
	defer s.releaseHeld(wire.Busy)
	asking := make(chan struct{}, 1)
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.unlogged.wake:
		}
		for lacks := true; lacks && wait.Sleep(s.ctx, askLoggedEvery); {
			var reported bool
			lacks, reported = s.unlogged.pending()
			s.releaseHeld(wire.OK)
			if reported && len(asking) == 0 && s.member.HearsLeader() {
				asking <- struct{}{}
				s.spawn(func() {
					s.askLogged()
					<-asking
				})
			}
		}
	}
}

func (s *Server) askLogged() {
	ctx, cancel := context.WithTimeout(s.ctx, unloggedSpan)
	defer cancel()
	logged, ledSince, err := s.member.LoggedRound(ctx)
	if err == nil {
		s.unlogged.takeAnswer(logged, ledSince)
		s.releaseHeld(wire.OK)
	}
}

// releaseHeld answers with OK what may go now, or with another code all that is held.
func (s *Server) releaseHeld(code wire.Code) {
	for _, r := range s.unlogged.release(code != wire.OK) {
		r.call.Reply(code, r.header, buf.Buf{})
	}
}
