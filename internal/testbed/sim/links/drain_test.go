package links

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// An attached workstation counts as a client of the gateway that it uses. A
// drain moves it on, but the last gateway keeps it rather than fail its I/O.
func TestDrainsMoveAnAttachedClientButNeverStrandIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w2")
		defer detach()
		inUse := func() (gateways []string) {
			for i := range 20 {
				s.Write(c, byte(i))
				time.Sleep(250 * time.Millisecond)
			}
			nodes, err := s.Admin().Nodes(s.Context())
			s.Must(err)
			for _, n := range nodes {
				if n.Clients > 0 {
					gateways = append(gateways, n.Name)
				}
			}
			return gateways
		}
		var drained []string
		for range s.Fleet().Gateways {
			used := inUse()
			if len(used) != 1 || slices.Contains(drained, used[0]) {
				t.Errorf("with %v drained, the client counts at %v", drained, used)
				return
			}
			drained = append(drained, used[0])
			_, err := s.Admin().ForceDrain(s.Context(), used[0])
			s.Must(err)
		}
		if used := inUse(); len(used) != 1 {
			t.Errorf("with every gateway draining, the client counts at %v", used)
		}
	})
}

// Every write is late, so the attach keeps racing its gateway against its spare.
func TestNoDrainWaitsForAnAttachThatOnlyRacesItsSpare(t *testing.T) {
	t.Parallel()
	for _, spare := range []string{"g2", "g3"} {
		t.Run(spare, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.SlowDisks(30 * time.Millisecond)
				s.Write(c, '1')
				_, err := s.Admin().Drain(s.Context(), spare, true)
				s.Must(err)
				for end := time.Now().Add(6 * time.Second); time.Now().Before(end); {
					s.Write(c, '2')
				}
				nodes, err := s.Admin().Nodes(s.Context())
				s.Must(err)
				for _, n := range nodes {
					if n.Name == spare && n.Clients > 0 {
						s.Errorf("%s still counts a client", spare)
					}
				}
			})
		})
	}
}

func TestAGatewayIsNotDrainedJustAfterTheOthersHaveFailed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Must(s.Kill("g1"))
		s.Must(s.Pause("g2", true))
		_, err := s.Admin().Drain(s.Context(), "g3", true)
		if err == nil || !strings.Contains(err.Error(), "no gateway") {
			s.Errorf("the drain gave %v", err)
		}
		s.Must(s.Pause("g2", false))
		time.Sleep(30 * time.Second)
		for _, name := range []string{"g3", "g1"} {
			_, err = s.Admin().Drain(s.Context(), name, true)
			s.Must(err)
		}
	})
}
