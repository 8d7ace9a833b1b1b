package restore

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestANewTagWritesToASharedVolumeThatIsUndeletedAfterARestore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.CrashAndRestore(s.BackUpManagers())
		s.DeleteVolume("v", false)
		s.Command(placement.Command{Undelete: &placement.Undelete{Name: "v"}})
		s.Write(s.Tagged(s.Dial("w1", "g1"), "new"), '1')
	})
}

func TestANewTagWritesToASharedVolumeThatIsMadeAgainAfterARestore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.CrashAndRestore(s.BackUpManagers())
		s.DeleteVolume("v", false)
		s.Create(admin.NewVolume{Name: "v", Size: sim.MiB, Shared: true})
		refused := s.Tagged(s.Dial("w1", "g1"), "new").Write(sim.BlockOf('1'), 0) != nil
		s.Release(true)
		s.Write(s.Tagged(s.Dial("w1", "g1"), "new"), '2')
		known.Bug(s, known.Always, refused, "a tag that was never used could not write until the volume was released")
	})
}

// Its backup and its disks are those of the test above.
func TestATagFromBeforeARestoreDoesNotWriteToASharedVolumeThatIsMadeAgain(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		s.Expect(s.Tagged(s.Dial("w1", "g1"), "old"), 0)
		s.CrashAndRestore(backup)
		s.DeleteVolume("v", false)
		s.Create(admin.NewVolume{Name: "v", Size: sim.MiB, Shared: true})
		if s.Tagged(s.Dial("w1", "g1"), "old").Write(sim.BlockOf('1'), 0) == nil {
			s.Error("it wrote from its cache of the first volume")
		}
	})
}
