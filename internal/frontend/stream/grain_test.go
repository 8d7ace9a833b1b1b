package stream

import "testing"

func TestOnlyAFineWindowsLastGrainIsHeldBack(t *testing.T) {
	for _, c := range []struct {
		room, grain int
		ample       bool
	}{{128, 128, false}, {1024, 1024, false}, {4096, 128, true}, {4096, 4096, true}, {16384, 16384, true}, {0, 16384, false},
		{34, 1, true}, {33, 1, false}} {
		if bytes, ample := usable(c.room, c.grain); ample != c.ample || bytes > c.room || ample && bytes == 0 {
			t.Errorf("a window of %d in grains of %d has room for %d, and ample is %v", c.room, c.grain, bytes, ample)
		}
	}
}
