package node

import "testing"

func TestGarbageKeepsWithinAServersMemory(t *testing.T) {
	for name, c := range map[string]struct{ live, scanned, percent int64 }{
		"an idle server":   {32, 8, 1300},
		"full of buffers":  {365, 20, 20},
		"past its memory":  {600, 20, 10},
		"with a large map": {2000, 1900, 90},
	} {
		if got := gcPercent(512<<20, c.live<<20, c.scanned<<20); int64(got) != c.percent {
			t.Errorf("%s: the heap may grow by %d%%, want %d", name, got, c.percent)
		}
	}
}
