package speed

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/transport/link"
)

func TestAWatchThatMeetsATrialForAnotherGatewayShowsNothing(t *testing.T) {
	const watchAt, ms = time.Second, time.Millisecond
	for name, c := range map[string]struct {
		begins, ends time.Duration
		wantLate     bool
	}{
		"before it":        {ms, watchAt - ms, true},
		"across its start": {ms, watchAt + ms, false},
		"within it":        {watchAt + ms, watchAt + 2*ms, false},
		"across its end":   {watchAt + portWatch - ms, time.Minute, false},
		"all the while":    {ms, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				j := &Judge{link: link.New(link.Config{})}
				defer j.link.Close()
				go func() {
					for wait.Sleep(t.Context(), lookEvery/4) {
						j.NoteLate()
					}
				}()
				time.AfterFunc(c.begins, func() { j.trialsBegun.Add(1) })
				time.AfterFunc(c.ends, func() { j.trialsEnded.Add(1) })
				time.Sleep(watchAt)
				_, late := j.watchPort(t.Context())
				if late != c.wantLate {
					t.Errorf("late is %v, want %v", late, c.wantLate)
				}
			})
		})
	}
}
