package health_test

import (
	"testing"
	"time"

	"causeway/internal/transport/health"
)

func TestJitterIsOnlyWhatComesAndGoes(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		answers []time.Duration
		want    time.Duration
	}{
		"one outage":      {[]time.Duration{1, 90, 90, 90, 1, 1}, 1},
		"steady slowness": {[]time.Duration{1, 1, 40, 40, 40, 40}, 1},
		"two hiccups":     {[]time.Duration{1, 50, 1, 30, 1}, 30},
		"a long way":      {[]time.Duration{15, 15, 15}, 15},
	} {
		var j health.Jitter
		for _, took := range c.answers {
			j.Note(0, took*ms, 20*ms)
		}
		if got := j.Delay(0); got != c.want*ms {
			t.Errorf("%s: got %v, want %v", name, got, c.want*ms)
		}
		if got := j.Delay(10 * time.Second); got > ms {
			t.Errorf("%s: ten seconds later it is %v", name, got)
		}
	}
}

func TestJitterIsNotForgottenWhileItGoesOn(t *testing.T) {
	const ms, every = time.Millisecond, 100 * time.Millisecond
	var j health.Jitter
	for i := range time.Duration(100) {
		now, took := i*every, 25*ms-i*time.Microsecond // none is a record
		if got := j.Delay(now); i >= 2 && got < took {
			t.Fatalf("after %v of delays of %v, the usual one is %v", now, took, got)
		}
		j.Note(now, took, 20*ms)
		j.Note(now, ms, 20*ms)
	}
}
