package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// expectOutdatedDespiteSilence has another client write while g1, which has the idle connection of the tag "desk", is cut off.
func (s *story) expectOutdatedDespiteSilence(idle *nbdclient.Client) {
	s.isolate(true, "g1")
	s.takeTurn('2')
	s.isolate(false, "g1")
	time.Sleep(10 * time.Second)
	s.must(idle.Read(blockOf(0), 0))
	idle.Close()
	time.Sleep(time.Second)
	s.expectReadOnly(s.tagged(s.Dial("w1", "g1"), "desk"))
}

func TestALookDoesNotMakeTheLogForgetAnOpenConnection(t *testing.T) {
	looks := map[string]func(*story){
		"through its gateway": func(s *story) { s.tagged(s.Dial("w1", "g1"), "desk").Disconnect(s.Context()) },
		"while its gateway is silent": func(s *story) {
			s.isolate(true, "g1")
			s.tagged(s.Dial("w1", "g2"), "desk").Disconnect(s.Context())
			s.isolate(false, "g1")
			time.Sleep(10 * time.Second)
		},
	}
	for name, look := range looks {
		begin := func(s *story) (idle *nbdclient.Client) {
			idle, second := s.tagged(s.Dial("w1", "g1"), "desk"), s.tagged(s.Dial("w1", "g2"), "desk")
			look(s)
			s.write(second, '1')
			second.Disconnect(s.Context())
			return idle
		}
		t.Run(name+", owned", func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) { s.expectOutdatedDespiteSilence(begin(s)) })
		})
		t.Run(name+", shared", func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				idle := begin(s)
				s.makeAgain(true)
				s.takeTurn('2')
				idle.Close()
				time.Sleep(time.Second)
				s.expectReadOnly(s.tagged(s.Dial("w1", "g1"), "desk"))
			})
		})
	}
}

func TestAnIdleConnectionThatOpenedAfterItsTagsWriterIsRemembered(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		first, idle := s.tagged(s.Dial("w1", "g2"), "desk"), s.tagged(s.Dial("w1", "g1"), "desk")
		s.write(first, '1')
		first.Disconnect(s.Context())
		s.expectOutdatedDespiteSilence(idle)
	})
}
