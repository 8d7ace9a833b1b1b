package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// lateLog grants every claim, but none before a time.
type lateLog struct {
	Registry
	back time.Time
}

func (l lateLog) Own(ctx context.Context, _ wire.Own) (wire.Owning, error) {
	select {
	case <-time.After(time.Until(l.back)):
		return wire.Owning{}, nil
	case <-ctx.Done():
		return wire.Owning{}, ctx.Err()
	}
}

// The simulated clock cannot stop a process, so a pause is the claim's goroutine starting late.
func TestAClaimsDeadlineIsNotSpentByTheGatewaysOwnPause(t *testing.T) {
	const deadline, s = 15 * time.Second, time.Second
	for name, c := range map[string]struct {
		pause, logBack, ends time.Duration
		code                 wire.Code
	}{
		"no pause":                       {0, time.Hour, deadline, wire.TimedOut},
		"a short pause":                  {5 * s, time.Hour, deadline, wire.TimedOut},
		"a pause until just before it":   {deadline - s, deadline + s, deadline + s, wire.OK},
		"a long pause":                   {time.Minute, time.Minute + s, time.Minute + s, wire.OK},
		"a long pause, and still no log": {time.Minute, time.Hour, time.Minute + grace, wire.TimedOut},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, outcome := time.Now(), make(chan wire.Code, 1)
			p := newPipeline(t.Context(), newDispatcher(nowhere{}), nil, slog.New(slog.DiscardHandler))
			w := p.newWriter(cluster.Volume{}, wire.Register{}, lateLog{back: began.Add(c.logBack)}, nil)
			w.waiting = []waiter{{began: began, timeout: deadline, givenUp: new(atomic.Bool), resume: func(code wire.Code, _ time.Time) { outcome <- code }}}
			w.pauses.begin(began)
			time.Sleep(c.pause)
			w.claim()
			if code, took := <-outcome, time.Since(began); code != c.code || took != c.ends {
				t.Errorf("%s: %v after %v, want %v after %v", name, code, took, c.code, c.ends)
			}
		})
	}
}
