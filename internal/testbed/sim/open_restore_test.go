package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/testbed/known"
)

// Two writers are taken off a volume's list after the backup: one a second before everything crashes, and one 10 ms before.
// By then the servers have just saved another change, so their catalogs are resting.
func TestARestoreKeepsAChangeMadeJustBeforeACrash(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"early", "late", "kept"}}, func(s *story) {
		backup, err := s.Admin().Backup(s.Context())
		s.must(err)
		s.editAccess(admin.AccessEdit{Remove: []string{"early"}})
		time.Sleep(time.Second)
		s.editAccess(admin.AccessEdit{AddWriters: []string{"another"}})
		time.Sleep(120 * time.Millisecond)
		s.editAccess(admin.AccessEdit{Remove: []string{"late"}})
		time.Sleep(10 * time.Millisecond)
		for _, name := range s.names {
			s.must(s.Stop(name, true))
		}
		s.eachManager(s.Wipe)
		s.must(manager.Restore(s.Disk("m1"), s.managers, backup.Data))
		for _, name := range s.names {
			s.must(s.Start(name))
		}
		time.Sleep(15 * time.Second)
		s.finishRestore()

		v, err := s.Admin().Volume(s.Context(), "v")
		s.must(err)
		if slices.Contains(v.Writers, "early") || !slices.Contains(v.Writers, "kept") {
			s.Errorf("the writers are %v", v.Writers)
		}
		known.Bug(s, known.Always, slices.Contains(v.Writers, "late"), "a writer whose removal was confirmed may write again")
	})
}
