package sim

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

func TestTheAPIRemovesAGatewayThatMayBeTheLastWitnessOnlyByForce(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.takeTurn('1')
		s.must(s.Stop(s.a, true))
		s.must(s.Stop(s.b, true))
		time.Sleep(10 * time.Second)
		if _, err := s.Admin().Remove(s.Context(), "g1"); err == nil || !strings.Contains(err.Error(), "last to know") {
			s.Fatalf("the removal ends with %v", err)
		}
		_, err := s.Admin().ForceRemove(s.Context(), "g1")
		s.must(err)
	})
}
