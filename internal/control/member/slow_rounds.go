package member

import (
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
type slowRounds int

func (s *slowRounds) note(took time.Duration) {
	if took <= briskAnswer {
		*s = 0
	} else {
		*s = min(*s+1, steadyRounds)
	}
}

func (s *slowRounds) steady() bool { return *s == steadyRounds }
