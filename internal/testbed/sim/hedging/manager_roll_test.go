package hedging

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The other nodes have backed off from the first manager when the second stops, and need it at once.
func TestAWriteFindsARestartedManagerAsTheNextOneStops(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		followers := slices.DeleteFunc(s.Named("m"), func(name string) bool { return name == s.Leader() })
		s.Write(c, '1')
		s.Must(s.Kill(followers[0]))
		for range 20 {
			s.Write(c, '2')
			time.Sleep(100 * time.Millisecond)
		}
		s.Must(s.Start(followers[0]))
		time.Sleep(100 * time.Millisecond)
		s.Must(s.Kill(followers[1]))
		s.Within(60*time.Millisecond, "a write", func() { s.Write(c, '3') })
	})
}
