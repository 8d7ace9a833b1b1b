package links

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The primary is idle and alive, and probers reach it, but neither the
// client's gateways nor the secondary has any route to it. Nobody is down and
// the copies cannot swap, so only the secondary's own request ends the wait.
func TestASecondaryTakesOverFromALivePrimaryBeyondAPartition(t *testing.T) {
	t.Parallel()
	for _, attached := range []bool{false, true} {
		t.Run(fmt.Sprint("attached=", attached), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				if attached {
					var detach func()
					c, detach = s.ConnectByAttach("w2")
					defer detach()
				}
				s.Write(c, '1')

				// One manager is on the far side, and the managers still reach each other.
				managers := s.Fleet().Managers
				far := []string{s.A, "g3", s.Leader()}
				pairs := [][2]string{{"w2", "g3"}, {"g3", "w2"}}
				for _, near := range s.Names {
					for _, name := range far {
						if !slices.Contains(far, near) && (!slices.Contains(managers, near) || !slices.Contains(managers, name)) {
							pairs = append(pairs, [2]string{near, name}, [2]string{name, near})
						}
					}
				}
				s.Must(s.Cut(pairs, true))
				began := time.Now()
				if s.Write(c, '2'); time.Since(began) > 5*time.Second {
					s.Errorf("the write took %v", time.Since(began))
				}
				s.Must(s.Cut(pairs, false))
				s.Whole()
				s.Expect(c, '2')
			})
		})
	}
}
