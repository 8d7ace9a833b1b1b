package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// One manager alone hears of a write, while the other two keep or choose a leader. It is back in touch before the servers are.
func TestALeaderAsksAManagerThatReturnsForItsFloors(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		revert := s.Snapshot(s.A, s.B)
		others, rest := s.Besides("m", "m1"), slices.Concat([]string{"m1"}, s.Named("s"), s.Named("g"))
		s.CutBetween(true, others, rest)
		time.Sleep(5 * time.Second)
		s.Write(c, '2')
		time.Sleep(6 * time.Second)
		for _, name := range slices.Concat([]string{s.A, s.B}, s.Named("g")) {
			s.Must(s.Stop(name, true))
		}
		s.CutBetween(false, others, rest)
		time.Sleep(10 * time.Second)
		revert()
		for _, name := range s.Named("g") {
			s.Must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
	})
}
