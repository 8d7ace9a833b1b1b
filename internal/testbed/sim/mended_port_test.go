package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// The only possible target is at first too narrow for the writers to wait for it. Once it is mended they still outrun it, and must wait again.
func TestAMoveEndsOnceItsTargetsPortIsMended(t *testing.T) {
	const size, depth = 48 << 20, 48
	tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c, target := s.connect("w1", "g1"), s.besides("s", s.a, s.b)[0]
		s.fill(c, size>>20, 1)
		s.Net.Throttle(target, 3*mib)
		_, err := s.Admin().Drain(s.Context(), s.b, true)
		s.must(err)
		s.awaitCopying()
		var moved atomic.Bool
		var writers sync.WaitGroup
		for i := range int64(depth) {
			writers.Go(func() {
				time.Sleep(time.Duration(i) * 3 * time.Second / depth)
				for data := make([]byte, mib); !moved.Load(); time.Sleep(3 * time.Second) {
					if err := c.Write(data, i*mib%size); err != nil {
						s.Error(err)
						return
					}
				}
			})
		}
		defer writers.Wait()
		defer moved.Store(true)
		time.Sleep(20 * time.Second)
		s.Net.Throttle(target, 12*mib)
		for mended := time.Now(); s.unit().Copies[1] == s.b; time.Sleep(time.Second) {
			if time.Since(mended) > 40*time.Second {
				s.Fatalf("the move has not ended: %+v", s.unit())
			}
		}
	})
}
