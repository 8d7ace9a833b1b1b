package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestARemovedServerFailsItsHealthCheck(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		empty := s.Bystander()
		_, err := s.Admin().Drain(s.Context(), empty, true)
		s.Must(err)
		_, err = s.Admin().Remove(s.Context(), empty)
		s.Must(err)
		time.Sleep(30 * time.Second)
		if s.Server(empty).Healthy() == nil {
			s.Error("it still passes")
		}
	})
}

func TestARevokedServerFailsItsHealthCheckButOneWithoutManagersPasses(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{s.B}})
		s.Must(err)
		time.Sleep(30 * time.Second)
		if s.Server(s.B).Healthy() == nil {
			s.Error("the revoked one passes")
		}
		s.WithoutManagers(func() {
			time.Sleep(30 * time.Second)
			s.Must(s.Server(s.A).Healthy())
		})
	})
}
