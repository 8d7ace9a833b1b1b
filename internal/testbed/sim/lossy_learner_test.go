package sim

import (
	"fmt"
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
