package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

func TestAClientWithTwoConnectionsToAPortIsOutdatedWhileItsAttachIsSilent(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		_, detach := s.socket("w1")
		defer detach()
		port := s.Dial("w9", "w1")
		idle := s.openBesideAWriter(port, func() {})
		var links [][2]string
		for _, name := range s.names {
			if name != "w1" {
				links = append(links, [2]string{"w1", name}, [2]string{name, "w1"})
			}
		}
		s.must(s.Cut(links, true))
		s.takeTurn('2')
		s.must(s.Cut(links, false))
		time.Sleep(10 * time.Second)
		idle.Close()
		time.Sleep(time.Second)
		s.expectReadOnly(s.tagged(port, "desk"))
	})
}

func TestASharerWithTwoConnectionsToAPortIsOutdatedOnANamesake(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		_, detach := s.socket("w1")
		defer detach()
		port := s.Dial("w9", "w1")
		idle := s.openBesideAWriter(port, func() {})
		s.makeAgain(true)
		s.takeTurn('2')
		idle.Close()
		time.Sleep(time.Second)
		s.expectReadOnly(s.tagged(port, "desk"))
	})
}

func TestALookFromAnotherGatewayDoesNotOutdateAClientThatLaterMoves(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		left, dial := s.tagged(s.Dial("w1", "g1"), "desk"), s.Dial("w1", "g2")
		s.tagged(dial, "desk").Disconnect(s.Context())
		s.must(s.kill("g1"))
		left.Close()
		moved := s.tagged(dial, "desk")
		s.write(moved, '1')
		moved.Disconnect(s.Context())
		s.takeTurn('2')
		s.write(s.tagged(dial, "desk"), '3')
	})
}

func TestAMigrationBetweenGatewaysLeavesNoTraceOfItsSource(t *testing.T) {
	for name, orderly := range map[string]bool{"that says goodbye": true, "that is killed": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				source, target := s.tagged(s.Dial("w1", "g1"), "vm"), s.tagged(s.Dial("w2", "g2"), "vm")
				s.write(source, '1')
				s.write(target, '2')
				if orderly {
					source.Disconnect(s.Context())
				} else {
					source.Close()
				}
				target.Disconnect(s.Context())
				time.Sleep(10 * time.Second)
				_, err := s.Admin().SetShared(s.Context(), "v", false)
				s.must(err)
				s.write(s.tagged(s.Dial("w2", "g2"), "vm"), '3')
			})
		})
	}
}

func TestAGuestOutdatesNothingThatItsTagLeftAtADeadGateway(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		left, dial := s.tagged(s.Dial("w1", "g1"), "guest"), s.Dial("w1", "g2")
		s.must(s.kill("g1"))
		left.Close()
		tool := s.tagged(dial, "guest")
		s.write(tool, '1')
		tool.Disconnect(s.Context())
		s.boot(dial, "first").Disconnect(s.Context())
		s.write(s.tagged(dial, "guest"), '2')
	})
}

// A client that reconnects before it closes sends the same.
func TestAConnectionThatEndsAfterItsTagHasWrittenOnAnotherIsRemembered(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.openBesideAWriter(dial, func() {}).Close()
		s.takeTurn('2')
		known.Bug(s, known.Always, !s.tagged(dial, "desk").Info().ReadOnly, "an outdated client was offered a writable export")
	})
}

// A client that has left a gateway which is cut off sends the same.
func TestAConnectionIsRememberedThoughItsGatewayIsSilentThroughout(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		idle := s.tagged(s.Dial("w1", "g1"), "desk")
		s.isolate(true, "g1")
		second := s.tagged(s.Dial("w1", "g2"), "desk")
		s.write(second, '1')
		second.Disconnect(s.Context())
		s.takeTurn('2')
		s.isolate(false, "g1")
		time.Sleep(10 * time.Second)
		idle.Close()
		time.Sleep(time.Second)
		known.Bug(s, known.Always, !s.tagged(s.Dial("w1", "g1"), "desk").Info().ReadOnly, "an outdated client was offered a writable export")
	})
}
