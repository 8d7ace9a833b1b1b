package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestAReturnedOwnersGoodbyeFreesTheVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Tagged(s.Dial("w1", "g1"), "first"), '1')
		s.Restart("g1")
		time.Sleep(5 * time.Second)
		returned := s.Tagged(s.Dial("w1", "g1"), "first")
		s.Expect(returned, '1')
		returned.Disconnect(s.Context())
		time.Sleep(15 * time.Second)
		known.Bug(s, known.Always, s.Tagged(s.Dial("w2", "g2"), "next").Info().ReadOnly, "the next client can only read")
	})
}

func TestAReturnedOwnersGoodbyeFreesTheVolumeOnceItsProcessHasExited(t *testing.T) {
	for name, crashesLater := range map[string]bool{"it exits": false, "it writes again, and crashes": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				dial, detach := s.Socket("w1")
				defer detach()
				writeAndLose := func() {
					c := s.Untagged(dial)
					s.Write(c, '1')
					c.Close()
					time.Sleep(time.Second)
				}
				writeAndLose()
				returned := s.Untagged(dial)
				s.Expect(returned, '1')
				returned.Disconnect(s.Context())
				time.Sleep(5 * time.Second)
				expectReadOnly(s, s.Tagged(s.Dial("w2", "g2"), "early"))
				if crashesLater {
					writeAndLose()
				}
				s.Exited.Store(true)
				time.Sleep(time.Second)
				if owned := s.Tagged(s.Dial("w2", "g2"), "next").Info().ReadOnly; owned != crashesLater {
					s.Errorf("for the next client, read-only is %v", owned)
				}
			})
		})
	}
}

func TestAViewersGoodbyeFailsNoWriteToASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		viewer := s.Untagged(s.Dial("w1", "g2"))
		s.Expect(viewer, 0)
		writer := s.Untagged(s.Dial("w1", "g1"))
		viewer.Disconnect(s.Context())
		time.Sleep(time.Second)
		if writer.Write(sim.BlockOf('1'), 0) != nil {
			s.Fatal("the only writer was hung up on")
		}
	})
}
