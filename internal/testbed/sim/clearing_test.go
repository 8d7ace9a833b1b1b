package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// These are stories of an operator who follows the manual's advice, while a guest is saved.

func TestReleasingAToolClearsNoSavedGuest(t *testing.T) {
	for _, tag := range []string{"guest", "fio"} {
		t.Run(tag, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				dial := s.Dial("w1", "g1")
				s.boot(dial, "saved").Disconnect(s.Context())
				tool := s.tagged(dial, tag)
				s.write(tool, '1')
				tool.Close()
				time.Sleep(time.Second)
				s.release(true)
				s.expectReadOnly(s.boot(dial, "resumed"))
				s.readmit("/guest")
				s.write(s.boot(dial, "fresh"), '2')
			})
		})
	}
}

func TestAGuestThatRunsAgainAfterACrashIsNotShownAsOutdated(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.boot(dial, "crashed").Close()
		s.release(true)
		s.boot(dial, "next").Disconnect(s.Context())
		if outdated := s.volume().Outdated; len(outdated) > 0 {
			s.Errorf("the outdated are %q", outdated)
		}
		s.expectReadOnly(s.boot(dial, "crashed"))
		s.takeTurn('1')
		if outdated := s.volume().Outdated; len(outdated) != 1 {
			s.Errorf("after another's write, the outdated are %q", outdated)
		}
	})
}

func TestAGuestThatCrashesWithAStartAndThenWithoutBootsAfterARelease(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.boot(dial, "crashed").Close()
		s.release(true)
		s.openToOwn(dial).Close()
		s.release(true)
		s.expectReadOnly(s.boot(dial, "crashed"))
		s.write(s.openToOwn(dial), '1')
	})
}
