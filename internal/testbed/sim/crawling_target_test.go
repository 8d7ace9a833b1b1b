package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

// Left alone, the move would end in about 12 s.
func TestACrawlingTargetHoldsUpNoWriter(t *testing.T) {
	const size, span = 12 << 20, 8 * time.Second
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, size>>20, 1)
		for _, name := range s.besides("s", s.a, s.b) {
			s.Net.Throttle(name, 1<<20)
		}
		_, err := s.Admin().Drain(s.Context(), s.b, true)
		s.must(err)
		time.Sleep(span)
		writers := startHeavyLoad(s, 4*mib, c.Write)
		defer writers.stop()
		time.Sleep(span)
		before := writers.bytes.Load()
		time.Sleep(span)
		if rate := (writers.bytes.Load() - before) / int64(span/time.Second); rate < narrowLink {
			s.Errorf("with both copies sound, the writers got %d KiB/s", rate>>10)
		}
		known.Bug(s, known.Sometimes, s.unit().MovingTo != "", "the writers have kept the move from ending")
	})
}
