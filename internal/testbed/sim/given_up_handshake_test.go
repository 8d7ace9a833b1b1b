package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
)

// A shared volume has 4,096 places for writers. If this was the last, its client could not come back.
func TestAHandshakeThatWasGivenUpKeepsNoPlaceOnASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		s.write(s.tagged(s.Dial("w1", "g1"), "a"), '1')
		s.hangLog(true)
		if _, err := s.openExport(s.Dial("w2", "g1"), "v/b"); err == nil {
			s.Fatal("a writer got in while the log hung")
		}
		s.hangLog(false)
		time.Sleep(time.Minute)
		id, places := s.volume().ID, 0
		s.runningManagers()[0].manager.View(func(state *placement.State) { places = len(state.Ownership(id).Writers) })
		if places != 1 {
			s.Errorf("one writer is connected, and %d places are taken", places)
		}
		s.write(s.tagged(s.Dial("w2", "g1"), "b"), '2')
	})
}

// The client never had an export, so it has no cache. Only its gateway knows that, until it restarts.
func TestAHandshakeThatWasGivenUpDoesNotOutdateItsClient(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.hangLog(true)
		if _, err := s.openExport(s.Dial("w2", "g1"), "v/b"); err == nil {
			s.Fatal("a writer got in while the log hung")
		}
		s.hangLog(false)
		time.Sleep(time.Minute)
		s.restart("g1")
		other := s.tagged(s.Dial("w1", "g2"), "a")
		s.write(other, '1')
		other.Disconnect(s.Context())
		s.write(s.tagged(s.Dial("w2", "g1"), "b"), '2')
	})
}

// The client has a cache from a connection that it lost, and the handshake of its return times out.
func TestAHandshakeThatWasGivenUpClearsNoEarlierConnection(t *testing.T) {
	for name, writesFirst := range map[string]bool{"outdated before": true, "outdated after": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				s.tagged(s.Dial("w2", "g1"), "b").Close()
				time.Sleep(5 * time.Second)
				outdate := func() {
					other := s.tagged(s.Dial("w1", "g2"), "a")
					s.write(other, '1')
					other.Disconnect(s.Context())
				}
				if writesFirst {
					outdate()
				}
				s.hangLog(true)
				_, _ = s.openExport(s.Dial("w2", "g1"), "v/b")
				s.hangLog(false)
				time.Sleep(time.Minute)
				if !writesFirst {
					outdate()
				}
				s.expectReadOnly(s.tagged(s.Dial("w2", "g1"), "b"))
			})
		})
	}
}

// On attach's socket, such a client is a guest and not a plain connection.
func TestAGuestsHandshakeThatWasGivenUpDoesNotOutdateIt(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		s.hangLog(true)
		if _, err := s.openExport(dial, "v/guest/own"); err == nil {
			s.Fatal("a writer got in while the log hung")
		}
		s.hangLog(false)
		time.Sleep(time.Minute)
		detach()
		dial, detach = s.socket("w1")
		defer detach()
		other := s.connect("w2", "g2")
		s.write(other, '1')
		other.Disconnect(s.Context())
		known.Bug(s, known.Sometimes, s.openToOwn(dial).Info().ReadOnly, "a guest that never had an export is outdated")
	})
}
