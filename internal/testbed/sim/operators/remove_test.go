package operators

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestTheAPIRemovesAGatewayThatMayBeTheLastWitnessOnlyByForce(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.TakeTurn('1')
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop(s.B, true))
		time.Sleep(10 * time.Second)
		if _, err := s.Admin().Remove(s.Context(), "g1"); err == nil || !strings.Contains(err.Error(), "last to know") {
			s.Fatalf("the removal ends with %v", err)
		}
		_, err := s.Admin().ForceRemove(s.Context(), "g1")
		s.Must(err)
	})
}
