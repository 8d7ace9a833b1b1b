package server

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// doubtedAfter plays a disk that finishes a batch in every period, and is busy for part of that.
// It returns when the disk is first in doubt, or zero.
func doubtedAfter(l *lag, batch wire.Work, busy, period time.Duration) time.Duration {
	for now := replica.TickEvery; now <= time.Minute; now += replica.TickEvery {
		var done wire.Work
		if now%period == 0 {
			done = batch
		}
		l.tick(done, replica.TickEvery, (now-1)%period >= period-busy, time.Second)
		if l.doubtful(time.Second) {
			return now
		}
	}
	return 0
}

func TestWhichDisksAreInDoubt(t *testing.T) {
	const ms = time.Millisecond
	small := wire.Work{Steps: 1, Ops: 1, Bytes: 4096}
	for name, c := range map[string]struct {
		batch              wire.Work
		busy, period, want time.Duration
	}{
		"hung":                       {small, time.Hour, time.Hour, 400 * ms},
		"crawling":                   {small, 100 * ms, 100 * ms, 400 * ms},
		"slow":                       {small, 40 * ms, 40 * ms, 540 * ms},
		"a hard disk that is busy":   {small, 20 * ms, 20 * ms, 0},
		"a rare slow sync":           {small, 200 * ms, 5 * time.Second, 0},
		"far behind with video":      {wire.Work{Steps: 1, Ops: 30, Bytes: 30 << 20}, 300 * ms, 300 * ms, 0},
		"far behind with small ones": {wire.Work{Steps: 1, Ops: 500, Bytes: 2 << 20}, 300 * ms, 300 * ms, 0},
	} {
		if got := doubtedAfter(&lag{}, c.batch, c.busy, c.period); got != c.want {
			t.Errorf("%s: in doubt after %v, want %v", name, got, c.want)
		}
	}
}

func TestAFloodEarnsALongerPause(t *testing.T) {
	var l lag
	doubtedAfter(&l, wire.Work{Steps: 4, Ops: 10, Bytes: 10 << 20}, replica.TickEvery, replica.TickEvery)
	if got := doubtedAfter(&l, wire.Work{}, time.Hour, time.Hour); got < 2*time.Second || got > 3*time.Second {
		t.Errorf("a pause after 500 MiB a second is in doubt after %v", got)
	}
}

func TestAPausedProcessDoesNotBlameItsDisk(t *testing.T) {
	var l lag
	if l.tick(wire.Work{}, time.Minute, true, time.Second); l.behind > replica.TickEvery {
		t.Errorf("the disk is %v behind", l.behind)
	}
}

func TestATrialAsksForTenTimesTheRate(t *testing.T) {
	for _, w := range []wire.Work{
		{Took: time.Second}, {Steps: 3, Ops: 50, Bytes: 10481664, Took: 640 * time.Millisecond}, {Steps: 200, Ops: 999, Bytes: 4 << 20, Took: 9 * time.Second},
	} {
		trial := w.Trial(10, wire.MaxTrialTime)
		steps := wire.TrialSteps * float64(w.Took) / float64(trial.Within)
		if trial.Size > wire.MaxTrialSize || steps < 10*float64(w.Steps) || steps*float64(trial.Size) < 9.9*float64(w.Bytes) {
			t.Errorf("%+v gives %+v", w, trial)
		}
	}
}
