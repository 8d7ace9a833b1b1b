package owners

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// A guest that is saved and resumed is a new process each time.
func TestATagOnASocketIsOutdatedLikeAnyOther(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		resume := func(process, tag string) *nbdclient.Client { return s.Tagged(s.Dial("w1+"+process, "w1"), tag+"/wait") }
		for _, process := range []string{"a", "b"} {
			c := resume(process, "boot")
			s.Write(c, '1')
			c.Disconnect(s.Context())
		}
		s.TakeTurn('2')
		expectReadOnly(s, resume("c", "boot"))
		expectReadOnly(s, s.Tagged(s.Dial("w1", "g1"), "boot"))
		s.Write(resume("d", "next-boot"), '3')
	})
}

func TestAProcessThatLeftASharedVolumeIsOutdatedOnItsNamesake(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		runTool(s, dial, '1')
		runTool(s, dial, '2')
		makeAgain(s, false)
		s.TakeTurn('3')
		expectReadOnly(s, s.Open(dial))
		s.Write(s.Connect("w1+b", "w1"), '4')
	})
}

func TestAnOwnerThatStillRunsKeepsTheVolumeFromOtherProcesses(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		s.Write(s.Open(dial), '1')
		detach()
		dial, detach = s.Socket("w1")
		defer detach()
		expectReadOnly(s, s.Connect("w1+b", "w1"))
		owner := s.Open(dial)
		s.Write(owner, '2')

		owner.Close()
		expectReadOnly(s, s.Connect("w1+c", "w1"))
		s.Exited.Store(true)
		s.Connect("w1+d", "w1").Disconnect(s.Context())
		expectOwner(s, "w1") // a clean disconnect from one that only looked frees nothing
		s.Write(s.Connect("w1+e", "w1"), '3')
	})
}
