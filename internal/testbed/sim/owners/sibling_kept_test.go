package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAClientWithTwoConnectionsToAPortIsOutdatedWhileItsAttachIsSilent(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		port := s.Dial("w9", "w1")
		idle := openBesideAWriter(s, port, func() {})
		var links [][2]string
		for _, name := range s.Names {
			if name != "w1" {
				links = append(links, [2]string{"w1", name}, [2]string{name, "w1"})
			}
		}
		s.Must(s.Cut(links, true))
		s.TakeTurn('2')
		s.Must(s.Cut(links, false))
		time.Sleep(10 * time.Second)
		idle.Close()
		time.Sleep(time.Second)
		expectReadOnly(s, s.Tagged(port, "desk"))
	})
}

func TestASharerWithTwoConnectionsToAPortIsOutdatedOnANamesake(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		port := s.Dial("w9", "w1")
		idle := s.Tagged(port, "desk")
		writer := s.Tagged(port, "desk")
		s.Write(writer, '1')
		writer.Disconnect(s.Context())
		makeAgain(s, true)
		s.TakeTurn('2')
		idle.Close()
		time.Sleep(time.Second)
		expectReadOnly(s, s.Tagged(port, "desk"))
	})
}

func TestAMigrationsSourceIsRememberedHoweverItEnds(t *testing.T) {
	t.Parallel()
	for name, orderly := range map[string]bool{"that says goodbye": true, "that is killed": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				source, target := s.Tagged(s.Dial("w1", "g1"), "vm"), s.Tagged(s.Dial("w2", "g2"), "vm")
				s.Write(source, '1')
				target = s.TakeOver(target, '2')
				if orderly {
					source.Disconnect(s.Context())
				} else {
					source.Close()
				}
				target.Disconnect(s.Context())
				time.Sleep(10 * time.Second)
				_, err := s.Admin().SetShared(s.Context(), "v", false)
				s.Must(err)
				expectReadOnly(s, s.Tagged(s.Dial("w2", "g2"), "vm"))
				s.Readmit("/vm")
				s.Write(s.Tagged(s.Dial("w2", "g2"), "vm"), '3')
			})
		})
	}
}

// A client that reconnects before it closes sends the same.
func TestAConnectionThatEndsAfterItsTagHasWrittenOnAnotherIsRemembered(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		openBesideAWriter(s, dial, func() {}).Close()
		s.TakeTurn('2')
		expectReadOnly(s, s.Tagged(dial, "desk"))
	})
}

// A client that has left a gateway which is cut off sends the same.
func TestAConnectionIsRememberedThoughItsGatewayIsSilentThroughout(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		idle := s.Tagged(s.Dial("w1", "g1"), "desk")
		s.Isolate(true, "g1")
		second := s.Tagged(s.Dial("w1", "g2"), "desk")
		s.Write(second, '1')
		second.Disconnect(s.Context())
		s.TakeTurn('2')
		s.Isolate(false, "g1")
		time.Sleep(10 * time.Second)
		idle.Close()
		time.Sleep(time.Second)
		expectReadOnly(s, s.Tagged(s.Dial("w1", "g1"), "desk"))
	})
}
