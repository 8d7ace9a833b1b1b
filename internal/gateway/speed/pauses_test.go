package speed

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

func TestBriefPausesCountOnlyWhileClientsAreBehind(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		late         time.Duration // at every wake-up
		behind, slow bool
	}{
		{late: ms, behind: true}, // its servers or its port may be the cause
		{late: 5 * ms},
		{late: 5 * ms, behind: true, slow: true},
		{late: 45 * ms, behind: true, slow: true},
		{late: leastPause, slow: true},
	} {
		var w wakeUps
		for range wire.PauseWatch / (2*timing.Tick + c.late) {
			w.note(c.late)
		}
		if found := w.finding(c.behind); found != nil != c.slow || c.slow && found.Behind != c.behind {
			t.Errorf("%+v: found %+v", c, found)
		}
	}
}
