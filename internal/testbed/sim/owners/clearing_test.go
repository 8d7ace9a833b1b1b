package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// These are stories of an operator who follows the manual's advice, while a guest is saved.

func TestReleasingAToolClearsNoSavedGuest(t *testing.T) {
	t.Parallel()
	for _, tag := range []string{"guest", "fio"} {
		t.Run(tag, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				dial := s.Dial("w1", "g1")
				s.Boot(dial, "saved").Disconnect(s.Context())
				tool := s.Tagged(dial, tag)
				s.Write(tool, '1')
				tool.Close()
				time.Sleep(time.Second)
				s.Release(true)
				expectReadOnly(s, s.Boot(dial, "resumed"))
				s.Readmit("/guest")
				s.Write(s.Boot(dial, "fresh"), '2')
			})
		})
	}
}

func TestAGuestThatRunsAgainAfterACrashIsNotShownAsOutdated(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		s.Boot(dial, "crashed").Close()
		s.Release(true)
		s.Boot(dial, "next").Disconnect(s.Context())
		if outdated := s.Volume().Outdated; len(outdated) > 0 {
			s.Errorf("the outdated are %q", outdated)
		}
		expectReadOnly(s, s.Boot(dial, "crashed"))
		s.TakeTurn('1')
		if outdated := s.Volume().Outdated; len(outdated) != 1 {
			s.Errorf("after another's write, the outdated are %q", outdated)
		}
	})
}

func TestAGuestThatCrashesTwiceBootsAfterARelease(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		s.Boot(dial, "crashed").Close()
		s.Release(true)
		s.OpenToOwn(dial).Close()
		s.Release(true)
		expectReadOnly(s, s.Boot(dial, "crashed"))
		s.Write(s.OpenToOwn(dial), '1')
	})
}
