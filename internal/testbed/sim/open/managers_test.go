package open

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

// The request to count the target is in the leader's log, and may commit. So the primary may not let the target go.
func TestATargetThatDiesAsTheLogIsAskedToCountItStopsNothing(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 8, '1')
		target := s.MoveSlowly(s.B)
		for i := 0; s.CopiedByAll() < 8*sim.MiB; i++ { // a primary asks only a log that has just committed something
			if i%50 == 0 {
				s.CopyRate("1MiB")
			}
			time.Sleep(2 * time.Millisecond)
		}
		s.HangLog(true)
		time.Sleep(5 * time.Second)
		s.Must(s.Kill(target))
		known.Bug(s, known.Always, s.GaveEIO(c.Write(sim.BlockOf('2'), 0)), "a unit with both its copies waits for a move's dead target")
		s.HangLog(false)
		time.Sleep(sim.Recovery)
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

// A busy fleet's managers were 25 ms from its other machines, each way.
func TestALostServerCostsLittleThoughTheManagersPortsAreBusy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		for _, name := range s.Named("m") {
			s.Net.Delay(name, 25*time.Millisecond)
		}
		for range 30 {
			s.Write(c, '1')
		}
		s.Must(s.Stop(s.A, true))
		took := timed(func() { s.Write(c, '2') })
		known.Bug(s, known.Always, took > 200*time.Millisecond, fmt.Sprint("a write took ", took))
		s.Expect(c, '2')
	})
}
