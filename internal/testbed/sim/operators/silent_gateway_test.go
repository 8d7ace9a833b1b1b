package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestNoVolumeIsDeletedOrSharedWhileASilentGatewayMayHaveItOpen(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Isolate(true, "g3")
		time.Sleep(20 * time.Second)
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{})
		s.ExpectRefusal(err, "g3")
		_, err = s.Admin().SetShared(s.Context(), s.Volume().Name, true)
		s.ExpectRefusal(err, "g3")
	})
}
