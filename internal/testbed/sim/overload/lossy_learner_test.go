package overload

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The unit is on one copy for as long as its writers are watched, and that copy's links are clean.
func TestAStaleCopyBehindALossyLinkHoldsUpNoWriter(t *testing.T) {
	const size, piece, tooLong = 2 << 20, 256 << 10, 10 * time.Second
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Kill(s.B))
		s.Fill(c, size>>20, 1)
		s.Net.Lose(s.B, 0.45)
		s.Must(s.Start(s.B))

		var longest atomic.Int64
		var writers sync.WaitGroup
		for at := int64(0); at < 1<<20; at += piece {
			writers.Go(func() {
				for began, p := time.Now(), make([]byte, piece); time.Since(began) < 4*time.Minute && s.Decided("rejoin") == 0; time.Sleep(500 * time.Millisecond) {
					sent := time.Now()
					_ = c.Write(p, at) // one that fails has taken too long
					longest.Store(max(longest.Load(), int64(time.Since(sent))))
				}
			})
		}
		writers.Wait()
		s.Log("the longest write took", time.Duration(longest.Load()))
		if waited := time.Duration(longest.Load()); waited >= tooLong {
			s.Errorf("a write took %v while the log counted only the clean copy", waited)
		}

		s.Net.Lose(s.B, 0)
		s.Whole()
	})
}

// The losses begin when the target lacks only one block, so it is given its catch-up point behind the writes that were forwarded meanwhile.
func TestAMoveToALossyServerHoldsUpNoWriter(t *testing.T) {
	const size, piece, tooLong = 2 << 20, 256 << 10, 10 * time.Second
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(c.Write(sim.ChunkOf(0), 0))
		s.Must(c.Write(sim.BlockOf('1'), sim.MiB))
		s.Set("copy-rate-server", "64KiB")
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		s.Await("the first chunk", func() bool { return s.Copied(s.A) >= sim.MiB })
		target := s.Unit().MovingTo
		s.Net.Lose(target, 0.36)

		var longest atomic.Int64
		var writers sync.WaitGroup
		for at := int64(0); at < sim.MiB; at += piece {
			writers.Go(func() {
				for began, p := time.Now(), make([]byte, piece); time.Since(began) < time.Minute && s.Decided("finish-move") == 0; time.Sleep(500 * time.Millisecond) {
					sent := time.Now()
					_ = c.Write(p, at) // one that fails has taken too long
					longest.Store(max(longest.Load(), int64(time.Since(sent))))
				}
			})
		}
		time.Sleep(1200 * time.Millisecond)
		s.Set("copy-rate-server", "100MiB")
		writers.Wait()
		waited := time.Duration(longest.Load())
		s.Log("the longest write took", waited)
		if waited >= tooLong {
			s.Errorf("a write to a unit with two clean copies took %v", waited)
		}

		s.Net.Lose(target, 0)
		s.Await("the drain's end", func() bool { return !slices.Contains(s.Unit().Copies, s.B) })
		s.Whole()
	})
}
