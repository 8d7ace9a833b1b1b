package health_test

import (
	"testing"
	"time"

	"causeway/internal/transport/health"
)

func TestOnlyDelaysInThreeRacksExcuseASilence(t *testing.T) {
	const delay = 40 * time.Millisecond
	var crowd health.Crowd
	for _, rack := range []string{"r1", "r2", "r1", "r2"} {
		crowd = crowd.With(0, rack, 10*delay)
	}
	if excuse := crowd.Excuse(0); excuse != 0 {
		t.Errorf("two racks excuse %v", excuse)
	}
	crowd = crowd.With(0, "r3", delay)
	e := health.Evidence{Unanswered: 2 * delay, Crowd: crowd.Excuse(0)}
	if e.Crowd != 3*delay || e.Overdue() || e.Suspect() {
		t.Errorf("three racks do not excuse %+v", e)
	}
	e.Mute = true
	if !e.Suspect() {
		t.Error("a crowd excuses a mute kernel")
	}
	if excuse := crowd.Excuse(2 * time.Second); excuse >= delay/4 {
		t.Errorf("two seconds later they excuse %v", excuse)
	}
}
