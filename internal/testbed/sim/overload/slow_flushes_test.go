package overload

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

// Each disk finishes a flush every few seconds, and a batch takes several.
// A write can still fail if its unit fails over meanwhile, or if one flush takes nearly the whole deadline.
func TestWritesOutwaitFlushesOfSeconds(t *testing.T) {
	const units, longest = 6, 12 * time.Second
	for _, flush := range []time.Duration{7 * time.Second, 9 * time.Second, longest} {
		t.Run(fmt.Sprint(flush), func(t *testing.T) {
			known.Rarely(t, func(t *testing.T, report known.Report) {
				sim.EitherWay(t, admin.NewVolume{Size: units * 4 * sim.MiB, UnitSize: 4 * sim.MiB}, func(s *sim.Story, dial load.Dialer) {
					c := s.Open(dial)
					write := func(unit int) error { return c.Write(make([]byte, 16<<10), int64(unit)*4*sim.MiB) }
					for unit := range units {
						s.Must(write(unit))
					}
					time.Sleep(2 * time.Second)
					before, err := s.Admin().Placement(s.Context(), "v")
					s.Must(err)
					s.SlowDisks(flush)
					defer s.SlowDisks(0)
					took, errs := sim.Flood(units, func(unit int) (err error) {
						for began := time.Now(); err == nil && time.Since(began) < 70*time.Second; time.Sleep(200 * time.Millisecond) {
							err = write(unit)
						}
						return err
					})
					after, err := s.Admin().Placement(s.Context(), "v")
					s.Must(err)
					for unit, err := range errs {
						if !s.GaveEIO(err) {
							continue
						}
						how := fmt.Sprintf("a writer got EIO after %v, in epoch %v of a unit that began in %v", took[unit], after[unit].Epoch, before[unit].Epoch)
						if after[unit].Epoch == before[unit].Epoch && flush < longest {
							s.Error(how)
						}
						report(true, how)
					}
				})
			})
		})
	}
}
