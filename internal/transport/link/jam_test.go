package link

import (
	"testing"
	"time"
)

func TestAJamIsToldFromADeath(t *testing.T) {
	const ms, probeEnd = time.Millisecond, 9000
	for name, c := range map[string]struct {
		flow
		want bool
	}{
		"its replies trickle out":       {flow{open: true, sinceData: 110 * ms, sincePacket: 110 * ms}, true},
		"it resends what we have acked": {flow{open: true, sinceData: 220 * ms, sincePacket: 8 * ms}, true},
		"deaf":                          {flow{open: true, sinceData: 650 * ms, sincePacket: 8 * ms}, false},
		"isolated":                      {flow{open: true, sinceData: 260 * ms, sincePacket: 260 * ms}, false},
		"paused":                        {flow{open: true, sinceData: 260 * ms, sincePacket: 60 * ms, acked: probeEnd}, false},
		"killed":                        {flow{sinceData: 20 * ms}, false},
	} {
		if got := c.jammed(150*ms, probeEnd); got != c.want {
			t.Errorf("%s: jammed is %v", name, got)
		}
	}
}
