//go:build linux

package procs

import (
	"testing"
	"time"
)

func TestAShortageNeedsWorkThatKeepsWaiting(t *testing.T) {
	var s shortage
	for _, step := range []struct {
		name  string
		looks int
		cores float64
		late  time.Duration
		want  bool
	}{
		{"busy and prompt", 100, 4, lateAfter / 2, false},
		{"one long pause", 1, 1, time.Second, false},
		{"idle on a busy machine", 100, busyAt / 2, 10 * lateAfter, false},
		{"starved", shortLooks, 2 * busyAt, 2 * lateAfter, true},
		{"one prompt look", 1, 2 * busyAt, 0, true},
		{"prompt again", shortLooks, 1, 0, false},
	} {
		for range step.looks {
			s.observe(step.cores, step.late)
		}
		if s.lasts() != step.want {
			t.Errorf("%s: short is %v", step.name, s.lasts())
		}
	}
}
