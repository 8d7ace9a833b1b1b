package sim

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

// The unit is on one copy for as long as its writers are watched, and that copy's links are clean.
func TestAStaleCopyBehindALossyLinkHoldsUpNoWriter(t *testing.T) {
	const size, piece, tooLong = 2 << 20, 256 << 10, 10 * time.Second
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.kill(s.b))
		s.fill(c, size>>20, 1)
		s.Net.Lose(s.b, 0.45)
		s.must(s.Start(s.b))

		var written atomic.Int64
		var over atomic.Bool
		var writers sync.WaitGroup
		for at := int64(0); at < 1<<20; at += piece {
			writers.Go(func() {
				for p := make([]byte, piece); !over.Load(); time.Sleep(500 * time.Millisecond) {
					if c.Write(p, at) == nil {
						written.Add(1)
					}
				}
			})
		}
		var waited time.Duration
		for began := time.Now(); waited < tooLong && time.Since(began) < 4*time.Minute && s.decided("rejoin") == 0; {
			before := written.Load()
			time.Sleep(time.Second)
			waited += time.Second
			if written.Load() > before {
				waited = 0
			}
		}
		known.Bug(s, known.Sometimes, waited >= tooLong, fmt.Sprintf("no write ended for %v while the log counted only the clean copy", waited))

		s.Net.Lose(s.b, 0)
		over.Store(true)
		writers.Wait()
		s.whole()
	})
}

// The losses begin when the target lacks only one block, so it is sealed behind the writes that were forwarded meanwhile.
func TestAMoveToALossyServerHoldsUpNoWriter(t *testing.T) {
	const size, piece, tooLong = 2 << 20, 256 << 10, 10 * time.Second
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(c.Write(chunkOf(0), 0))
		s.must(c.Write(blockOf('1'), mib))
		s.set("copy-rate-server", "64KiB")
		_, err := s.Admin().Drain(s.Context(), s.b, true)
		s.must(err)
		s.await("the first chunk", func() bool { return s.copied(s.a) >= mib })
		target := s.unit().MovingTo
		s.Net.Lose(target, 0.36)

		var longest atomic.Int64
		var writers sync.WaitGroup
		for at := int64(0); at < mib; at += piece {
			writers.Go(func() {
				for began, p := time.Now(), make([]byte, piece); time.Since(began) < time.Minute && s.decided("finish-move") == 0; time.Sleep(500 * time.Millisecond) {
					sent := time.Now()
					_ = c.Write(p, at) // one that fails has taken too long
					longest.Store(max(longest.Load(), int64(time.Since(sent))))
				}
			})
		}
		time.Sleep(1200 * time.Millisecond)
		s.set("copy-rate-server", "100MiB")
		writers.Wait()
		waited := time.Duration(longest.Load())
		known.Bug(s, known.Sometimes, waited >= tooLong, fmt.Sprintf("a write to a unit with two clean copies took %v", waited))

		s.Net.Lose(target, 0)
		s.await("the drain's end", func() bool { return !slices.Contains(s.unit().Copies, s.b) })
		s.whole()
	})
}
