package sim

import (
	"slices"
	"testing"
	"time"
)

// One manager runs alone and hears of a write. It then restarts, and the other two choose a leader with it or by themselves.
func TestAManagerWithNoLeaderRemembersFloorsAcrossARestart(t *testing.T) {
	for _, witness := range []string{"m1", "m2", "m3"} {
		t.Run(witness, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				time.Sleep(3 * time.Second)
				for _, name := range s.besides("m", witness) {
					s.must(s.Stop(name, true))
				}
				putBack := s.snapshot(s.a, s.b)
				s.write(c, '2')
				time.Sleep(4 * time.Second)
				for _, name := range slices.Concat([]string{witness, s.a, s.b}, s.named("g")) {
					s.must(s.Stop(name, true))
				}
				s.eachManager(s.Start)
				putBack()
				for _, name := range s.named("g") {
					s.must(s.Start(name))
				}
				time.Sleep(10 * time.Second)
				s.expectUnavailable(s.connect("w2", "g2"))
				if names, err := s.Disk(witness).List(); err != nil || slices.Contains(names, "floors") {
					s.Errorf("the log has the floor, and the manager's folder %v: %v", names, err)
				}
			})
		})
	}
}
