package overload

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// Left alone, the move would end in about 12 s. The writers send 16 times what its target takes.
func TestACrawlingTargetHoldsUpNoWriter(t *testing.T) {
	const size, span = 12 << 20, 8 * time.Second
	known.Mostly(t, func(t *testing.T, report known.Report) {
		sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
			c := s.Connect("w1", "g1")
			s.Fill(c, size>>20, 1)
			for _, name := range s.Besides("s", s.A, s.B) {
				s.Net.Throttle(name, 1<<20)
			}
			_, err := s.Admin().Drain(s.Context(), s.B, true)
			s.Must(err)
			time.Sleep(span)
			writers := startHeavyLoad(s, 4*sim.MiB, c.Write)
			defer writers.stop()
			time.Sleep(span)
			before := writers.bytes.Load()
			time.Sleep(span)
			if rate := (writers.bytes.Load() - before) / int64(span/time.Second); rate < narrowLink {
				s.Errorf("with both copies sound, the writers got %d KiB/s", rate>>10)
			}
			if slowest := time.Duration(writers.slowest.Load()); slowest > time.Second {
				s.Errorf("a write took %v", slowest)
			}
			report(s.Decided("finish-move") == 0, "the writers have kept the move from ending")
			writers.stop()
			s.AwaitWithin(2*time.Minute, "the move's end", func() bool { return s.Decided("finish-move") > 0 })
		})
	})
}

// The first target takes 3 MiB/s, and the writers have up to 48 MiB in flight. Held to its pace, a write would wait for over 20 s.
func TestAMoveThatWouldHoldWritersTooLongEndsElsewhere(t *testing.T) {
	const size, depth = 48 << 20, 48
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, size>>20, 1)
		s.RebuildsSoon()
		for _, name := range s.Besides("s", s.A, s.B) {
			s.Net.Throttle(name, 3*sim.MiB)
		}
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		awaitCopying(s)
		narrow := s.Unit().MovingTo
		for _, name := range s.Besides("s", s.A, s.B, narrow) {
			s.Net.Throttle(name, 0)
		}
		var moved atomic.Bool
		var writers sync.WaitGroup
		for i := range int64(depth) {
			writers.Go(func() {
				time.Sleep(time.Duration(i) * 3 * time.Second / depth)
				for data := make([]byte, sim.MiB); !moved.Load(); time.Sleep(3 * time.Second) {
					began := time.Now()
					err := c.Write(data, i*sim.MiB%size)
					if took := time.Since(began); err != nil || took > 9*time.Second {
						s.Errorf("with both copies sound, a write took %v and ended with %v", took, err)
						return
					}
				}
			})
		}
		defer writers.Wait()
		defer moved.Store(true)
		s.Await("the drain's end", func() bool { return s.Unit().Copies[1] != s.B })
		if u := s.Unit(); u.Degraded || u.Copies[1] == narrow {
			s.Errorf("the unit is %+v, and %s is the narrow server", u, narrow)
		}
	})
}
