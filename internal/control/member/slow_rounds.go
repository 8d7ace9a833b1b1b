package member

import (
	"sync/atomic"
	"time"

	"causeway/internal/transport/timing"
)

const (
	// briskAnswer is the most that the managers may steadily add to each request.
	briskAnswer = timing.Stall
	// steadyRounds in a row tell managers that are slow from a busy moment.
	steadyRounds = 8
)

// slowRounds counts the latest rounds of calls in a row that most managers did not answer briskly.
type slowRounds struct{ count atomic.Int64 }

func (s *slowRounds) note(took time.Duration) {
	if took <= briskAnswer {
		s.count.Store(0)
	} else {
		s.count.Add(1)
	}
}

// noteMissed takes a round that ended without the managers.
func (s *slowRounds) noteMissed() { s.count.Store(steadyRounds) }

func (s *slowRounds) steady() bool { return s.count.Load() >= steadyRounds }
