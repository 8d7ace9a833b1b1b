package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// A shared volume has 4,096 places for writers. If this was the last, its client could not come back.
func TestAHandshakeThatWasGivenUpKeepsNoPlaceOnASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.Write(s.Tagged(s.Dial("w1", "g1"), "a"), '1')
		s.HangLog(true)
		if _, err := s.OpenExport(s.Dial("w2", "g1"), "v/b"); err == nil {
			s.Fatal("a writer got in while the log hung")
		}
		s.HangLog(false)
		time.Sleep(time.Minute)
		id, places := s.Volume().ID, 0
		s.RunningManagers()[0].Manager.View(func(state *placement.State) { places = len(state.Ownership(id).Writers) })
		if places != 1 {
			s.Errorf("one writer is connected, and %d places are taken", places)
		}
		s.Write(s.Tagged(s.Dial("w2", "g1"), "b"), '2')
	})
}

// The client never had an export, so it has no cache. Only its gateway knows that, until it restarts.
func TestAHandshakeThatWasGivenUpDoesNotOutdateItsClient(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.HangLog(true)
		if _, err := s.OpenExport(s.Dial("w2", "g1"), "v/b"); err == nil {
			s.Fatal("a writer got in while the log hung")
		}
		s.HangLog(false)
		time.Sleep(time.Minute)
		s.Restart("g1")
		other := s.Tagged(s.Dial("w1", "g2"), "a")
		s.Write(other, '1')
		other.Disconnect(s.Context())
		s.Write(s.Tagged(s.Dial("w2", "g1"), "b"), '2')
	})
}

// The client has a cache from a connection that it lost, and the handshake of its return times out.
func TestAHandshakeThatWasGivenUpClearsNoEarlierConnection(t *testing.T) {
	t.Parallel()
	for name, writesFirst := range map[string]bool{"outdated before": true, "outdated after": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.Tagged(s.Dial("w2", "g1"), "b").Close()
				time.Sleep(5 * time.Second)
				outdate := func() {
					other := s.Tagged(s.Dial("w1", "g2"), "a")
					s.Write(other, '1')
					other.Disconnect(s.Context())
				}
				if writesFirst {
					outdate()
				}
				s.HangLog(true)
				_, _ = s.OpenExport(s.Dial("w2", "g1"), "v/b")
				s.HangLog(false)
				time.Sleep(time.Minute)
				if !writesFirst {
					outdate()
				}
				expectReadOnly(s, s.Tagged(s.Dial("w2", "g1"), "b"))
			})
		})
	}
}

func TestAGuestsHandshakeThatWasGivenUpDoesNotOutdateIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		s.HangLog(true)
		if _, err := s.OpenExport(dial, "v/guest/own/only"); err == nil {
			s.Fatal("a writer got in while the log hung")
		}
		s.HangLog(false)
		time.Sleep(time.Minute)
		detach()
		dial, detach = s.Socket("w1")
		defer detach()
		other := s.Connect("w2", "g2")
		s.Write(other, '1')
		other.Disconnect(s.Context())
		s.Write(s.OpenToOwn(dial), '2')
	})
}
