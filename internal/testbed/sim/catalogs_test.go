package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/testbed/known"
)

// crashAndRestore cuts every node's power at once, and restores the managers without the servers that are gone.
func (s *story) crashAndRestore(backup admin.Backup, gone ...string) {
	for _, name := range s.names {
		_ = s.Stop(name, true) // some have stopped already
	}
	s.eachManager(s.Wipe)
	s.must(manager.Restore(s.Disk("m1"), s.managers, backup.Data))
	for _, name := range s.names {
		if !slices.Contains(gone, name) {
			s.must(s.Start(name))
		}
	}
	time.Sleep(15 * time.Second)
	s.finishRestore(gone...)
}

func (s *story) backUpManagers() admin.Backup {
	backup, err := s.Admin().Backup(s.Context())
	s.must(err)
	return backup
}

func (s *story) expectListed(writers ...string) {
	v, err := s.Admin().Volume(s.Context(), "v")
	s.must(err)
	if !slices.Equal(v.Writers, writers) {
		s.Errorf("the writers are %v, want %v", v.Writers, writers)
	}
}

// Two writers are taken off a volume's list after the backup: one a second before everything crashes, and one just before.
// By then the servers have just saved another change, so their catalogs are resting.
func TestARestoreKeepsAChangeMadeJustBeforeACrash(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"early", "late", "kept"}}, func(s *story) {
		backup := s.backUpManagers()
		s.editAccess(admin.AccessEdit{Remove: []string{"early"}})
		time.Sleep(time.Second)
		s.editAccess(admin.AccessEdit{AddWriters: []string{"another"}})
		time.Sleep(120 * time.Millisecond)
		s.editAccess(admin.AccessEdit{Remove: []string{"late"}})
		s.crashAndRestore(backup)
		s.expectListed("kept", "another")
	})
}

// Nobody has yet missed the volume's servers, so only the command can have given its description to others.
func TestARestoreKeepsAChangeThatNoneOfTheVolumesServersHeard(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"removed", "kept"}}, func(s *story) {
		backup := s.backUpManagers()
		s.must(s.Stop(s.a, true))
		s.must(s.Stop(s.b, true))
		s.editAccess(admin.AccessEdit{Remove: []string{"removed"}})
		s.crashAndRestore(backup)
		s.expectListed("kept")
	})
}

func TestARestoreKeepsARevocationMadeJustBeforeACrash(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		backup := s.backUpManagers()
		for _, name := range []string{"w8", "w9"} {
			_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{name}})
			s.must(err)
		}
		s.crashAndRestore(backup)
		if names, err := s.Admin().RevokedNames(s.Context()); err != nil || len(names) != 2 {
			s.Errorf("the revoked names are %v: %v", names, err)
		}
	})
}

func TestACommandThatNoServerCanSaveSaysSo(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"first", "second", "kept"}}, func(s *story) {
		c, unsaved := s.Admin(), 0
		c.OnUnsaved = func() { unsaved++ }
		remove := func(entry string) {
			_, err := c.EditAccess(s.Context(), admin.AccessEdit{Name: "v", Remove: []string{entry}})
			s.must(err)
		}
		servers := s.named("s")
		for _, name := range servers[1:] {
			s.must(s.Stop(name, true))
		}
		if remove("first"); unsaved != 0 {
			s.Error("one server runs, and did not save the change")
		}
		s.must(s.Stop(servers[0], true))
		if remove("second"); unsaved != 1 {
			s.Error("no server runs, and the caller was not told")
		}
		s.expectListed("kept")
	})
}

func TestARestoreKeepsAChangeThatNoServerCouldSave(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"removed", "kept"}}, func(s *story) {
		backup := s.backUpManagers()
		for _, name := range s.named("s") {
			s.must(s.Stop(name, true))
		}
		s.editAccess(admin.AccessEdit{Remove: []string{"removed"}})
		s.crashAndRestore(backup)
		v, err := s.Admin().Volume(s.Context(), "v")
		s.must(err)
		known.Bug(s, known.Always, slices.Contains(v.Writers, "removed"), "a change that only the managers' lost disks had is undone")
	})
}
