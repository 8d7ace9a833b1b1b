package link

import (
	"testing"
	"time"
)

func TestASoundPathThatKeepsFailingLargeCallsCountsAsNarrow(t *testing.T) {
	for name, c := range map[string]struct {
		failures                 int
		bulky, confirmed, narrow bool
	}{
		"again and again":          {manyFailures, true, true, true},
		"a few times":              {manyFailures - 1, true, true, false},
		"under small calls":        {manyFailures, false, true, false},
		"another path each survey": {manyFailures, true, false, false},
	} {
		m := soundRoute{confirmed: c.confirmed}
		for range c.failures {
			m.leave(time.Minute, c.bulky)
		}
		if narrow := m.narrowUntil > time.Minute; narrow != c.narrow {
			t.Errorf("%s: narrow is %v", name, narrow)
		}
	}
}
