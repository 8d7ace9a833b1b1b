package initiators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAnInitiatorKeepsToItsLimit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := logIn(s, "w1", "g1")
		s.Must(write(c, 'a'))
		_, err := s.Admin().SetLimit(s.Context(), "v", admin.Limit{Client: s.Ownership().Owner.Identity, IOPS: 10})
		s.Must(err)
		began := time.Now()
		for b := range byte(15) {
			s.Must(write(c, b))
			expect(s, c, b)
		}
		if took := time.Since(began); took < 2700*time.Millisecond || took > 3*time.Second {
			s.Errorf("30 commands took %v", took)
		}
	})
}
