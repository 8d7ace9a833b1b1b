package restore

import (
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/sim"
)

// restoreOnAnOldDisk serves '1' again. It returns a's right disk, which has '2' if that was written.
func restoreOnAnOldDisk(s *sim.Story, write bool) (right *disk.Mem) {
	s.WriteTo("v", map[int64]byte{0: '1'})
	restore, old := s.BackUp(), s.Disk(s.A).Crash()
	for _, name := range s.Besides("s", s.A) { // or their catalogs could give the old disk away
		s.Must(s.Kill(name))
	}
	if write {
		s.WriteTo("v", map[int64]byte{0: '2'})
	}
	s.Must(s.Kill(s.A))
	right = s.Disk(s.A)
	s.SetDisk(s.A, old)
	restore(true)
	s.FinishRestore()
	s.Whole()
	s.ExpectIn("v", map[int64]byte{0: '1'}) // nothing that runs knows better
	return right
}

func TestUnitStopsWhenADiskThatARestoreMissedTurnsUpAhead(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(s *sim.Story){
		"at once": func(*sim.Story) {},
		"after more writes": func(s *sim.Story) {
			s.Release(true)
			s.WriteTo("v", map[int64]byte{sim.MiB: '3', 2 * sim.MiB: '3', 3 * sim.MiB: '3'})
		},
		"after the unit has left that server": func(s *sim.Story) { s.DrainAway(s.A) },
		"after a second restore": func(s *sim.Story) {
			s.BackUp()(true)
			s.FinishRestore()
			s.Whole()
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				right := restoreOnAnOldDisk(s, true)
				meanwhile(s)
				s.ChangeDisk(s.A, right)
				s.ExpectStoppedFor(s.A)
				s.Restart(s.Unit().Copies[0])
				s.ExpectStoppedFor(s.A)
				time.Sleep(time.Second)
				s.ExpectQuarantinedOn(s.A, '2')
			})
		})
	}
}

func TestADiskThatARestoreMissedStopsNothingIfItIsLevel(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		right := restoreOnAnOldDisk(s, false)
		s.Release(true)
		s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
		s.ChangeDisk(s.A, right)
		s.ExpectIn("v", map[int64]byte{0: '1', sim.MiB: '3'})
	})
}
