package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// expectOutdatedDespiteSilence has another client write while g1, which has the idle connection of the tag "desk", is cut off.
func expectOutdatedDespiteSilence(s *sim.Story, idle *nbdclient.Client) {
	s.Isolate(true, "g1")
	s.TakeTurn('2')
	s.Isolate(false, "g1")
	time.Sleep(10 * time.Second)
	s.Must(idle.Read(sim.BlockOf(0), 0))
	idle.Close()
	time.Sleep(time.Second)
	expectReadOnly(s, s.Tagged(s.Dial("w1", "g1"), "desk"))
}

func TestALookDoesNotMakeTheLogForgetAnOpenConnection(t *testing.T) {
	t.Parallel()
	looks := map[string]func(*sim.Story){
		"through its gateway": func(s *sim.Story) { s.Tagged(s.Dial("w1", "g1"), "desk").Disconnect(s.Context()) },
		"while its gateway is silent": func(s *sim.Story) {
			s.Isolate(true, "g1")
			s.Tagged(s.Dial("w1", "g2"), "desk").Disconnect(s.Context())
			s.Isolate(false, "g1")
			time.Sleep(10 * time.Second)
		},
	}
	for name, look := range looks {
		begin := func(s *sim.Story) (idle *nbdclient.Client) {
			idle, second := s.Tagged(s.Dial("w1", "g1"), "desk"), s.Tagged(s.Dial("w1", "g2"), "desk")
			look(s)
			s.Write(second, '1')
			second.Disconnect(s.Context())
			return idle
		}
		t.Run(name+", owned", func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) { expectOutdatedDespiteSilence(s, begin(s)) })
		})
		t.Run(name+", shared", func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				idle := begin(s)
				makeAgain(s, true)
				s.TakeTurn('2')
				idle.Close()
				time.Sleep(time.Second)
				expectReadOnly(s, s.Tagged(s.Dial("w1", "g1"), "desk"))
			})
		})
	}
}

func TestAnIdleConnectionThatOpenedAfterItsTagsWriterIsRemembered(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, idle := s.Tagged(s.Dial("w1", "g2"), "desk"), s.Tagged(s.Dial("w1", "g1"), "desk")
		s.Write(first, '1')
		first.Disconnect(s.Context())
		expectOutdatedDespiteSilence(s, idle)
	})
}
