package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// The primary is idle and alive, and witnesses reach it, but neither the
// client's gateways nor the secondary has any route to it. Nobody is down and
// the copies cannot swap, so only the secondary's own request ends the wait.
func TestASecondaryTakesOverFromALivePrimaryBeyondAPartition(t *testing.T) {
	for _, attached := range []bool{false, true} {
		t.Run(fmt.Sprint("attached=", attached), func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				if attached {
					var detach func()
					c, detach = s.attach("w2")
					defer detach()
				}
				s.write(c, '1')

				// One manager is on the far side, and the managers still reach each other.
				managers := s.Fleet().Managers
				far := []string{s.a, "g3", s.Leader()}
				pairs := [][2]string{{"w2", "g3"}, {"g3", "w2"}}
				for _, near := range s.names {
					for _, name := range far {
						if !slices.Contains(far, near) && (!slices.Contains(managers, near) || !slices.Contains(managers, name)) {
							pairs = append(pairs, [2]string{near, name}, [2]string{name, near})
						}
					}
				}
				s.must(s.Cut(pairs, true))
				began := time.Now()
				if s.write(c, '2'); time.Since(began) > 5*time.Second {
					s.Errorf("the write took %v", time.Since(began))
				}
				s.must(s.Cut(pairs, false))
				s.whole()
				s.expect(c, '2')
			})
		})
	}
}
