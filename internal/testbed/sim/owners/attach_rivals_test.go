package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

func TestAReleasedClientThatStaysConnectedKeepsNobodyOut(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, _ func()) {
		hung := s.Boot(dial, "first")
		s.Write(hung, '1')
		expectReadOnly(s, s.Boot(dial, "second"))
		_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{NoBar: true})
		s.Must(err)
		next := s.Boot(dial, "second")
		s.Write(next, '2')
		expectReadOnly(s, s.Boot(dial, "third"))
		s.ExpectRefused(hung)
		s.Write(next, '3')
	})
}

func TestAConnectionToAPortIsRememberedThoughItsTagWroteThroughAnother(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"while its attach is silent": false, "on a shared namesake": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				for _, workstation := range []string{"w1", "w1+other"} {
					_, detach := s.Socket(workstation)
					defer detach()
				}
				port := s.Dial("w9", "w1")
				idle, second := s.Tagged(port, "desk"), s.Tagged(s.Dial("w9", "w1+other"), "desk")
				second = s.TakeOver(second, '1')
				second.Disconnect(s.Context())
				var links [][2]string
				for _, name := range s.Names {
					if name != "w1" {
						links = append(links, [2]string{"w1", name}, [2]string{name, "w1"})
					}
				}
				if shared {
					makeAgain(s, true)
				}
				s.Must(s.Cut(links, !shared))
				s.TakeTurn('2')
				s.Must(s.Cut(links, false))
				time.Sleep(10 * time.Second)
				idle.Close()
				time.Sleep(time.Second)
				expectReadOnly(s, s.Tagged(port, "desk"))
			})
		})
	}
}
