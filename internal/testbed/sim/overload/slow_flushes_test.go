package overload

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

// Each disk finishes a flush every few seconds, and a batch takes several.
func TestWritesOutwaitFlushesOfSeconds(t *testing.T) {
	const units = 6
	for _, flush := range []time.Duration{7 * time.Second, 9 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(flush), func(t *testing.T) {
			sim.EitherWay(t, admin.NewVolume{Size: units * 4 * sim.MiB, UnitSize: 4 * sim.MiB}, func(s *sim.Story, dial load.Dialer) {
				c := s.Open(dial)
				write := func(unit int) error { return c.Write(make([]byte, 16<<10), int64(unit)*4*sim.MiB) }
				for unit := range units {
					s.Must(write(unit))
				}
				time.Sleep(2 * time.Second)
				s.SlowDisks(flush)
				defer s.SlowDisks(0)
				took, errs := sim.Flood(units, func(unit int) (err error) {
					for began := time.Now(); err == nil && time.Since(began) < 70*time.Second; time.Sleep(200 * time.Millisecond) {
						err = write(unit)
					}
					return err
				})
				if failed := s.CountEIO(errs); failed > 0 {
					s.Errorf("%d writers got EIO; they ended after %v", failed, took)
				}
			})
		})
	}
}
