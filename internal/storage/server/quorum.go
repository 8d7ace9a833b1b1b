package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

const (
	quorumLevel cluster.Level = 7
	// gapPerGateway paces the questions that go to every gateway, so that a server makes under 5,000 such calls a second.
	gapPerGateway = 200 * time.Microsecond
	// warnOfNoQuorum is how long a question is unanswered before that is logged.
	warnOfNoQuorum = 5 * time.Second
)

// quorum is what the server's only copies want of one. See replica/quorum.go.
type quorum struct {
	// took is how long the last answer took.
	took atomic.Int64
	wake chan struct{}

	mu        sync.Mutex
	questions map[*unit]replica.AskQuorum
}

func (q *quorum) init() {
	q.wake, q.questions = make(chan struct{}, 1), map[*unit]replica.AskQuorum{}
}

func (q *quorum) add(u *unit, question replica.AskQuorum) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.questions[u] = question
	wait.Signal(q.wake)
}

func (q *quorum) take() (questions map[*unit]replica.AskQuorum, receipts wire.Receipts) {
	q.mu.Lock()
	defer q.mu.Unlock()
	wait.Happened(q.wake) // these questions answer it
	questions, q.questions, receipts = q.questions, map[*unit]replica.AskQuorum{}, wire.Receipts{}
	for u, question := range questions {
		if question.Receipt != (wire.Receipt{}) {
			receipts.Raise(u.id, question.Receipt)
		}
	}
	return questions, receipts
}

func (h host) HasQuorums() bool { return h.Level() >= quorumLevel }

func (h host) QuorumTook() time.Duration { return time.Duration(h.s.quorum.took.Load()) }

// askQuorums has one question in flight for all units, while the next gathers.
func (s *Server) askQuorums() {
	for wait.Happens(s.ctx, s.quorum.wake) {
		began := time.Now()
		questions, receipts := s.quorum.take()
		agreed, gatewaysAsked := s.askQuorum(receipts)
		if !agreed {
			return
		}
		took := time.Since(began)
		s.quorum.took.Store(int64(took))
		if took >= timing.Retry { // that may have been an outage, which says nothing of the next answer
			wait.Signal(s.quorum.wake)
		}
		for u, question := range questions {
			u.do(func(r *replica.Replica) { r.QuorumAgrees(question) })
		}
		gap := max(s.member.QuorumGap(), gapPerGateway*time.Duration(gatewaysAsked))
		wait.Sleep(s.ctx, gap-time.Since(began))
	}
}

// askQuorum fails only as the server stops. Of a run of late answers, it warns of the first.
func (s *Server) askQuorum(receipts wire.Receipts) (agreed bool, gatewaysAsked int) {
	if time.Duration(s.quorum.took.Load()) < warnOfNoQuorum {
		warning := time.AfterFunc(warnOfNoQuorum, func() {
			s.log.Warn("neither most managers nor most gateways confirm this server, so it serves no unit of which it has the only current copy. " +
				"Start those, mend its links to them, or follow `causeway status`")
		})
		defer warning.Stop()
	}
	return s.member.AskQuorum(s.ctx, receipts)
}
