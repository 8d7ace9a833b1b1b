package sim

import (
	"sync"
	"sync/atomic"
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

// The first target takes 3 MiB/s, and the writers have up to 48 MiB in flight. Held to its pace, a write would wait for over 20 s.
func TestAMoveThatWouldHoldWritersTooLongEndsElsewhere(t *testing.T) {
	const size, depth = 48 << 20, 48
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, size>>20, 1)
		s.rebuildsSoon()
		for _, name := range s.besides("s", s.a, s.b) {
			s.Net.Throttle(name, 3*mib)
		}
		_, err := s.Admin().Drain(s.Context(), s.b, true)
		s.must(err)
		s.awaitCopying()
		narrow := s.unit().MovingTo
		for _, name := range s.besides("s", s.a, s.b, narrow) {
			s.Net.Throttle(name, 0)
		}
		var moved atomic.Bool
		var writers sync.WaitGroup
		for i := range int64(depth) {
			writers.Go(func() {
				time.Sleep(time.Duration(i) * 3 * time.Second / depth)
				for data := make([]byte, mib); !moved.Load(); time.Sleep(3 * time.Second) {
					began := time.Now()
					err := c.Write(data, i*mib%size)
					if took := time.Since(began); err != nil || took > 9*time.Second {
						s.Errorf("with both copies sound, a write took %v and ended with %v", took, err)
						return
					}
				}
			})
		}
		defer writers.Wait()
		defer moved.Store(true)
		s.await("the drain's end", func() bool { return s.unit().Copies[1] != s.b })
		if u := s.unit(); u.Degraded || u.Copies[1] == narrow {
			s.Errorf("the unit is %+v, and %s is the narrow server", u, narrow)
		}
	})
}
