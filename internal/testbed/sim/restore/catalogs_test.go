package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func expectListed(s *sim.Story, writers ...string) {
	v, err := s.Admin().Volume(s.Context(), "v")
	s.Must(err)
	if !slices.Equal(v.Writers, writers) {
		s.Errorf("the writers are %v, want %v", v.Writers, writers)
	}
}

// Two writers are taken off a volume's list after the backup: one a second before everything crashes, and one just before.
// By then the servers have just saved another change, so their catalogs are resting.
func TestARestoreKeepsAChangeMadeJustBeforeACrash(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"early", "late", "kept"}}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		s.EditAccess(admin.AccessEdit{Remove: []string{"early"}})
		time.Sleep(time.Second)
		s.EditAccess(admin.AccessEdit{AddWriters: []string{"another"}})
		time.Sleep(120 * time.Millisecond)
		s.EditAccess(admin.AccessEdit{Remove: []string{"late"}})
		s.CrashAndRestore(backup)
		expectListed(s, "kept", "another")
	})
}

// Nobody has yet missed the volume's servers, so only the command can have given its description to others.
func TestARestoreKeepsAChangeThatNoneOfTheVolumesServersHeard(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"removed", "kept"}}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop(s.B, true))
		s.EditAccess(admin.AccessEdit{Remove: []string{"removed"}})
		s.CrashAndRestore(backup)
		expectListed(s, "kept")
	})
}

func TestARestoreKeepsARevocationMadeJustBeforeACrash(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		for _, name := range []string{"w8", "w9"} {
			_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{name}})
			s.Must(err)
		}
		s.CrashAndRestore(backup)
		if names, err := s.Admin().RevokedNames(s.Context()); err != nil || len(names) != 2 {
			s.Errorf("the revoked names are %v: %v", names, err)
		}
	})
}

func TestACommandSucceedsOnlyIfEnoughServersSaveIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"first", "second", "kept"}}, func(s *sim.Story) {
		servers := s.Named("s")
		for _, name := range servers[1:] {
			s.Must(s.Stop(name, true))
		}
		_, err := s.Admin().EditAccess(s.Context(), admin.AccessEdit{Name: "v", Remove: []string{"first"}})
		s.ExpectPending(err)
		s.Must(s.Stop(servers[0], true))
		_, err = s.Admin().EditAccess(s.Context(), admin.AccessEdit{Name: "v", Remove: []string{"second"}})
		s.ExpectPending(err)
		expectListed(s, "kept")
	})
}

// The change is made while no server runs. Its repeat succeeds once those that hold nothing of the volume are back.
func TestARestoreKeepsAChangeThatNoServerCouldSave(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"removed", "kept"}}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		for _, name := range s.Named("s") {
			s.Must(s.Stop(name, true))
		}
		remove := s.Repeatable("edit-access", admin.AccessEdit{Name: "v", Remove: []string{"removed"}})
		if e := remove(); e == nil || !e.Pending {
			s.Fatalf("with no server to save it, the change got %v", e)
		}
		for _, name := range s.Besides("s", s.A, s.B) {
			s.Must(s.Start(name))
		}
		s.Await("the repeat to succeed", func() bool { return remove() == nil })
		s.CrashAndRestore(backup)
		expectListed(s, "kept")
	})
}
