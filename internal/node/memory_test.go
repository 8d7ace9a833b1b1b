package node

import "testing"

// With full pools and a full cache, the garbage that the collector allows must still fit.
func TestAServersSharesLeaveRoomForGarbage(t *testing.T) {
	for memory := int64(64 << 20); memory <= 256<<30; memory += memory / 3 {
		s := shareMemory(memory)
		live := s.requests/2 + s.readAhead + s.checksums
		if peak := live + live*int64(gcPercent(memory, live, 0))/100; peak > memory*7/8 {
			t.Errorf("with %d MiB, %+v come to %d MiB", memory>>20, s, peak>>20)
		}
	}
}
