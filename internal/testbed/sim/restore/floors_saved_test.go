package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// One manager runs alone and hears of a write. It then restarts, and the other two choose a leader with it or by themselves.
func TestAManagerWithNoLeaderRemembersFloorsAcrossARestart(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"m1", "m2", "m3"} {
		t.Run(witness, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(3 * time.Second)
				for _, name := range s.Besides("m", witness) {
					s.Must(s.Stop(name, true))
				}
				revert := s.Snapshot(s.A, s.B)
				s.Write(c, '2')
				time.Sleep(4 * time.Second)
				for _, name := range slices.Concat([]string{witness, s.A, s.B}, s.Named("g")) {
					s.Must(s.Stop(name, true))
				}
				s.EachManager(s.Start)
				revert()
				for _, name := range s.Named("g") {
					s.Must(s.Start(name))
				}
				time.Sleep(10 * time.Second)
				s.ExpectUnavailable(s.Connect("w2", "g2"))
				if names, err := s.Disk(witness).List(); err != nil || slices.Contains(names, "floors") {
					s.Errorf("the log has the floor, and the manager's folder %v: %v", names, err)
				}
			})
		})
	}
}
