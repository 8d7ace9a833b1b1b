package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/chores"
	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

const (
	// gapPerGateway paces the questions that go to every gateway, so that a server makes under 5,000 such calls a second.
	gapPerGateway = 200 * time.Microsecond
	// maxQuorumQuestions may be in flight, since an answer that is late must not hold up the next question.
	maxQuorumQuestions = 2
	// credibleAnswer is the most that one slow answer counts for, since it may span an outage. Each further one adds a little.
	credibleAnswer = 4 * time.Second
	// warnOfNoQuorum is how long a question is unanswered before that is logged.
	warnOfNoQuorum = 5 * time.Second
)

// quorum is what the server's only copies want of one. See replica/quorum.go.
type quorum struct {
	// took is how long the last answer took, as far as is credible, or three quarters of what it was before if that is more.
	took atomic.Int64
	// warned is set from the warning of a late answer until one comes in time.
	warned atomic.Bool

	asking   chores.Chore
	inFlight *semaphore.Weighted

	mu        sync.Mutex
	questions map[*unit]replica.AskQuorum
}

func (q *quorum) init() {
	q.inFlight, q.questions = semaphore.NewWeighted(maxQuorumQuestions), map[*unit]replica.AskQuorum{}
}

func (q *quorum) add(u *unit, question replica.AskQuorum) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.questions[u] = question
	q.asking.Wake()
}

func (q *quorum) take() (questions map[*unit]replica.AskQuorum, receipts wire.Receipts) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.asking.Served()
	questions, q.questions, receipts = q.questions, map[*unit]replica.AskQuorum{}, wire.Receipts{}
	for u, question := range questions {
		if question.Receipt != (wire.Receipt{}) {
			receipts.Raise(u.id, question.Receipt)
		}
	}
	return questions, receipts
}

// noteAnswer has a quorum that was slow asked again, since that may have been an outage which is over.
func (q *quorum) noteAnswer(took time.Duration) {
	if took < warnOfNoQuorum {
		q.warned.Store(false)
	}
	before := time.Duration(q.took.Load())
	credible := max(credibleAnswer, before+timing.Retry)
	took = max(min(took, credible), before*3/4)
	q.took.Store(int64(took))
	if took >= timing.Cut {
		q.asking.Wake()
	}
}

func (h host) QuorumTook() time.Duration { return time.Duration(h.s.quorum.took.Load()) }

// askNextQuorum asks one question for all units. The next gathers until that is answered, or late.
func (s *Server) askNextQuorum() {
	if s.quorum.inFlight.Acquire(s.ctx, 1) != nil {
		return
	}
	turn, endTurn := context.WithTimeout(s.ctx, timing.Routine)
	questions, receipts := s.quorum.take()
	s.spawn(func() {
		defer endTurn()
		defer s.quorum.inFlight.Release(1)
		s.askQuorum(questions, receipts)
	})
	<-turn.Done()
}

// askQuorum returns no sooner than the next question may be asked.
func (s *Server) askQuorum(questions map[*unit]replica.AskQuorum, receipts wire.Receipts) {
	began := time.Now()
	warning := time.AfterFunc(warnOfNoQuorum, s.warnOfNoQuorum)
	agreed, gatewaysAsked := s.member.AskQuorum(s.ctx, receipts)
	warning.Stop()
	if !agreed {
		return
	}
	s.quorum.noteAnswer(time.Since(began))
	for u, question := range questions {
		u.do(func(r *replica.Replica) { r.QuorumAgrees(question) })
	}
	gap := max(s.member.QuorumGap(), gapPerGateway*time.Duration(gatewaysAsked))
	wait.Sleep(s.ctx, gap-time.Since(began))
}

func (s *Server) warnOfNoQuorum() {
	warned := s.quorum.warned.Swap(true)
	if !warned {
		s.log.Warn("neither most managers nor most gateways confirm this server, so it serves no unit of which it has the only current copy. " +
			"Start those, repair its links to them, or follow `causeway status`")
	}
}
