package health_test

import (
	"testing"
	"time"

	"causeway/internal/transport/health"
)

func TestNoDelayExcusesAPortThatRefuses(t *testing.T) {
	busy := health.Evidence{Unanswered: 10 * time.Millisecond, Excuse: 60 * time.Millisecond, Crowd: time.Second}
	if busy.Overdue() {
		t.Error("a busy peer is overdue")
	}
	if busy.Refused = true; !busy.Overdue() {
		t.Error("a peer whose port refuses is not overdue")
	}
	if restarted := (health.Evidence{Refused: true}); restarted.Overdue() {
		t.Error("a peer that owes nothing is overdue")
	}
}
