package health

import (
	"testing"
	"time"
)

func TestOnlyRepeatedPausesAreStarvation(t *testing.T) {
	now := time.Minute
	p := Pauses{}.With(now, 30*time.Second)
	if p.Starved(now) {
		t.Error("one long pause is starvation")
	}
	for range 10 {
		now += 200 * time.Millisecond
		p = p.With(now, 100*time.Millisecond)
	}
	if !p.Starved(now) || p.Starved(now+3*time.Second) {
		t.Error("losing half of the time for two seconds must be starvation, and soon forgotten")
	}
}
