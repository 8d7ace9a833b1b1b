package gateway

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// In a rack's death one secondary is needed for several primaries in turn. The hint about one must not hold back the next.
func TestAHintIsHeldBackOnlyIfItAddsNothing(t *testing.T) {
	type units = []cluster.UnitID
	now := time.Now()
	sent := newSentHint(&wire.FailoverHint{Silent: units{1, 2}, Stalled: units{3}}, now)
	for name, c := range map[string]struct {
		hint    wire.FailoverHint
		after   time.Duration
		covered bool
	}{
		"the same":             {wire.FailoverHint{Silent: units{2, 1}, Stalled: units{3}}, 0, true},
		"fewer":                {wire.FailoverHint{Silent: units{3}}, 0, true},
		"fewer, but another":   {wire.FailoverHint{Silent: units{4}}, 0, false},
		"one has stalled":      {wire.FailoverHint{Stalled: units{1}}, 0, false},
		"the same, much later": {wire.FailoverHint{Silent: units{1}}, hintEvery, false},
	} {
		if covered := sent.covers(&c.hint, now.Add(c.after)); covered != c.covered {
			t.Errorf("%s: covered: %v", name, covered)
		}
	}
}
