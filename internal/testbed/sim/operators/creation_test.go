package operators

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestACreationIsNotPendingForGatewaysThatHaveJustDied(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		for _, gateway := range s.Named("g") {
			s.Must(s.Kill(gateway))
			_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "after-" + gateway, Size: sim.MiB})
			s.Must(err)
		}
	})
}
