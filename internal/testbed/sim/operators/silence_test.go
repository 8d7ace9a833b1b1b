package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestCapacitySaysThatItLacksSilentServers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "first"})
		s.Must(err)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		if got := spaceOf(s).Reclaimable; !got.Partial {
			s.Errorf("with the snapshot's servers dead: %+v", got)
		}
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		_, err = s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
		s.Must(err)
		s.Must(s.Kill(s.B))
		if got := spaceOf(s).Reclaimable; !got.Partial {
			s.Errorf("with one of the trash's servers dead: %+v", got)
		}
	})
}

func TestAnOwnerBehindASilentGatewayIsNotSaidToBeGone(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		s.Must(s.Kill("g1")) // which the managers cannot tell from a cut
		time.Sleep(30 * time.Second)
		if got := s.Volume().Owner; got.Connected || !got.GatewayDown {
			s.Errorf("while its gateway is silent: %+v", got)
		}
		s.Must(s.Start("g1"))
		time.Sleep(30 * time.Second)
		if got := s.Volume().Owner; got.Connected || got.GatewayDown {
			s.Errorf("once its gateway has restarted: %+v", got)
		}
	})
}
