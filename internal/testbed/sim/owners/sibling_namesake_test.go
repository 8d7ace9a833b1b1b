package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAConnectionBesideAWriterIsOutdatedOnASharedNamesake(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"of an owned volume": false, "of a shared one": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				dial := s.Dial("w1", "g1")
				idle := openBesideAWriter(s, dial, func() {})
				makeAgain(s, true)
				s.TakeTurn('2')
				idle.Close()
				time.Sleep(time.Second)
				expectReadOnly(s, s.Tagged(dial, "desk"))
			})
		})
	}
}

// mayWriteAfterSilence has a client keep a connection open at g1, and write on a second. Another
// client writes while g1 is silent. It reports whether the first gets a writable export when it reconnects.
func mayWriteAfterSilence(s *sim.Story, secondAt string, silence func(on bool)) bool {
	idle, second := s.Tagged(s.Dial("w1", "g1"), "desk"), s.Tagged(s.Dial("w1", secondAt), "desk")
	s.Write(second, '1')
	second.Disconnect(s.Context())
	silence(true)
	s.TakeTurn('2')
	silence(false)
	time.Sleep(10 * time.Second)
	s.Must(idle.Read(sim.BlockOf(0), 0))
	idle.Close()
	time.Sleep(time.Second)
	return !s.Tagged(s.Dial("w1", "g1"), "desk").Info().ReadOnly
}

func TestAGatewaysSilenceEndsNoConnectionThatItsClientDidNotLeave(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(*sim.Story, bool){
		"paused":  func(s *sim.Story, on bool) { s.Must(s.Pause("g1", on)) },
		"cut off": func(s *sim.Story, on bool) { s.Isolate(on, "g1") },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				if mayWriteAfterSilence(s, "g1", func(on bool) { silence(s, on) }) {
					s.Error("an outdated client was offered a writable export")
				}
			})
		})
	}
}

func TestAClientWithConnectionsAtTwoGatewaysIsOutdatedWhileOneIsSilent(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		if mayWriteAfterSilence(s, "g2", func(on bool) { s.Isolate(on, "g1") }) {
			s.Error("an outdated client was offered a writable export")
		}
	})
}

func TestASharerWithConnectionsAtTwoGatewaysIsOutdatedOnANamesake(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		idle, second := s.Tagged(s.Dial("w1", "g1"), "desk"), s.Tagged(s.Dial("w1", "g2"), "desk")
		s.Write(second, '1')
		second.Disconnect(s.Context())
		makeAgain(s, true)
		s.TakeTurn('2')
		idle.Close()
		time.Sleep(time.Second)
		expectReadOnly(s, s.Tagged(s.Dial("w1", "g1"), "desk"))
	})
}
