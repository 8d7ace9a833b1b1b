package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
)

func TestAReleasedClientThatStaysConnectedKeepsNobodyOut(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, _ func()) {
		hung := s.boot(dial, "first")
		s.write(hung, '1')
		s.expectReadOnly(s.boot(dial, "second"))
		_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{NoBar: true})
		s.must(err)
		next := s.boot(dial, "second")
		s.write(next, '2')
		s.expectReadOnly(s.boot(dial, "third"))
		s.expectRefused(hung)
		s.write(next, '3')
	})
}

func TestAConnectionToAPortIsRememberedThoughItsTagWroteThroughAnother(t *testing.T) {
	for name, shared := range map[string]bool{"while its attach is silent": false, "on a shared namesake": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				for _, workstation := range []string{"w1", "w1+other"} {
					_, detach := s.socket(workstation)
					defer detach()
				}
				port := s.Dial("w9", "w1")
				idle, second := s.tagged(port, "desk"), s.tagged(s.Dial("w9", "w1+other"), "desk")
				s.write(second, '1')
				second.Disconnect(s.Context())
				var links [][2]string
				for _, name := range s.names {
					if name != "w1" {
						links = append(links, [2]string{"w1", name}, [2]string{name, "w1"})
					}
				}
				if shared {
					s.makeAgain(true)
				}
				s.must(s.Cut(links, !shared))
				s.takeTurn('2')
				s.must(s.Cut(links, false))
				time.Sleep(10 * time.Second)
				idle.Close()
				time.Sleep(time.Second)
				s.expectReadOnly(s.tagged(port, "desk"))
			})
		})
	}
}
