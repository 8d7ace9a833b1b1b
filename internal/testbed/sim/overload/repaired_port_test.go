package overload

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The only possible target is at first too narrow for the writers to wait for it. Once it is repaired they still outrun it, and must wait again.
func TestAMoveEndsOnceItsTargetsPortIsMended(t *testing.T) {
	const size, depth = 48 << 20, 48
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c, target := s.Connect("w1", "g1"), s.Besides("s", s.A, s.B)[0]
		s.Fill(c, size>>20, 1)
		s.Net.Throttle(target, 3*sim.MiB)
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		awaitCopying(s)
		var moved atomic.Bool
		var writers sync.WaitGroup
		for i := range int64(depth) {
			writers.Go(func() {
				time.Sleep(time.Duration(i) * 3 * time.Second / depth)
				for data := make([]byte, sim.MiB); !moved.Load(); time.Sleep(3 * time.Second) {
					if err := c.Write(data, i*sim.MiB%size); err != nil {
						s.Error(err)
						return
					}
				}
			})
		}
		defer writers.Wait()
		defer moved.Store(true)
		time.Sleep(20 * time.Second)
		s.Net.Throttle(target, 12*sim.MiB)
		for repaired := time.Now(); s.Unit().Copies[1] == s.B; time.Sleep(time.Second) {
			if time.Since(repaired) > 40*time.Second {
				s.Fatalf("the move has not ended: %+v", s.Unit())
			}
		}
	})
}
