package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
)

func TestAConnectionBesideAWriterIsOutdatedOnASharedNamesake(t *testing.T) {
	for name, shared := range map[string]bool{"of an owned volume": false, "of a shared one": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				dial := s.Dial("w1", "g1")
				idle := s.openBesideAWriter(dial, func() {})
				s.makeAgain(true)
				s.takeTurn('2')
				idle.Close()
				time.Sleep(time.Second)
				s.expectReadOnly(s.tagged(dial, "desk"))
			})
		})
	}
}

func TestAConnectionBesideASharerEndsWithoutATrace(t *testing.T) {
	for name, reset := range map[string]bool{"reset": true, "gateway restarted": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				dial := s.Dial("w1", "g1")
				idle := s.openBesideAWriter(dial, func() {})
				if away := s.volume().Away; len(away) > 0 {
					s.Errorf("those away are %q", away)
				}
				if reset {
					idle.Close()
				} else {
					s.must(s.kill("g1"))
					s.must(s.Start("g1"))
				}
				time.Sleep(10 * time.Second)
				_, err := s.Admin().SetShared(s.Context(), "v", false)
				s.must(err)
				s.write(s.tagged(dial, "desk"), '2')
			})
		})
	}
}

// mayWriteAfterSilence has a client keep a connection open at g1, and write on a second. Another
// client writes while g1 is silent. It reports whether the first gets a writable export when it reconnects.
func (s *story) mayWriteAfterSilence(secondAt string, silence func(on bool)) bool {
	idle, second := s.tagged(s.Dial("w1", "g1"), "desk"), s.tagged(s.Dial("w1", secondAt), "desk")
	s.write(second, '1')
	second.Disconnect(s.Context())
	silence(true)
	s.takeTurn('2')
	silence(false)
	time.Sleep(10 * time.Second)
	s.must(idle.Read(blockOf(0), 0))
	idle.Close()
	time.Sleep(time.Second)
	return !s.tagged(s.Dial("w1", "g1"), "desk").Info().ReadOnly
}

func TestAGatewaysSilenceEndsNoConnectionThatItsClientDidNotLeave(t *testing.T) {
	for name, silence := range map[string]func(*story, bool){
		"paused":  func(s *story, on bool) { s.must(s.Pause("g1", on)) },
		"cut off": func(s *story, on bool) { s.isolate(on, "g1") },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				if s.mayWriteAfterSilence("g1", func(on bool) { silence(s, on) }) {
					s.Error("an outdated client was offered a writable export")
				}
			})
		})
	}
}

func TestAClientWithConnectionsAtTwoGatewaysIsOutdatedWhileOneIsSilent(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		if s.mayWriteAfterSilence("g2", func(on bool) { s.isolate(on, "g1") }) {
			s.Error("an outdated client was offered a writable export")
		}
	})
}

func TestASharerWithConnectionsAtTwoGatewaysIsOutdatedOnANamesake(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		idle, second := s.tagged(s.Dial("w1", "g1"), "desk"), s.tagged(s.Dial("w1", "g2"), "desk")
		s.write(second, '1')
		second.Disconnect(s.Context())
		s.makeAgain(true)
		s.takeTurn('2')
		idle.Close()
		time.Sleep(time.Second)
		s.expectReadOnly(s.tagged(s.Dial("w1", "g1"), "desk"))
	})
}
