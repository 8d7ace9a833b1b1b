package owners

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// giveToGroup leaves the volume to a group of w1 and w2.
func giveToGroup(s *sim.Story) {
	s.Helper()
	_, err := s.Admin().SetGroup(s.Context(), admin.GroupMembers{Name: "editors", Members: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2")}})
	s.Must(err)
	_, err = s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{"@editors"}})
	s.Must(err)
}

func leaveGroup(s *sim.Story, workstation string, force bool) (admin.GroupChange, error) {
	return s.Admin().EditGroup(s.Context(), admin.GroupEdit{Name: "editors", Remove: []string{sim.NetworkOf(workstation)}, Force: force})
}

func expectKeptOut(s *sim.Story, workstation string) {
	s.Helper()
	if c, err := s.TryExport(workstation, "g1", "v"); err == nil {
		c.Close()
		s.Errorf("%s opened the volume", workstation)
	}
}

func TestAWriterThatLeftAGroupIsFencedThoughItsGatewayMissedIt(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]struct{ shared, wrote bool }{"shared": {true, true}, "the owner": {false, true}, "not yet the owner": {}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: kind.shared}, func(s *sim.Story) {
				giveToGroup(s)
				s.TakeTurn('1')
				removed := s.Connect("w1", "g1")
				if kind.wrote {
					s.Write(removed, '1')
					_, err := leaveGroup(s, "w1", false)
					s.ExpectRefusal(err, "may cut off")
					s.Write(removed, '1')
				}
				s.Isolate(true, "g1")
				changed, err := leaveGroup(s, "w1", true)
				s.Must(err)
				if !slices.Equal(changed.Unheard, []string{"g1"}) {
					s.Errorf("the command names %q as not having heard", changed.Unheard)
				}
				if o := s.Ownership(); len(o.Writers) > 0 {
					s.Errorf("the log still lets it write: %+v", o)
				}
				writeAcrossHeal(s, removed, func() {})
				s.Expect(s.Connect("w2", "g2"), '1')
			})
		})
	}
}

func TestAChangeOfAGroupIsPendingWhileItsMemberMayStillRead(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		giveToGroup(s)
		reader := s.Connect("w1", "g1")
		s.Expect(reader, 0)
		s.Isolate(true, "g1", s.A, s.B)
		command := s.Repeatable("edit-group", admin.GroupEdit{Name: "editors", Remove: []string{sim.NetworkOf("w1")}})
		for range 2 {
			if e := command(); e == nil || !e.Pending {
				s.Fatalf("the command got %v", e)
			}
		}
		s.Isolate(false, "g1", s.A, s.B)
		s.Await("the repeat to succeed", func() bool { return command() == nil })
		if reader.Read(sim.BlockOf(0), 0) == nil {
			s.Error("the command has succeeded, and the client still reads")
		}
	})
}

func TestAGroupChangesInTheTrashAndOpensNothingWhenEmpty(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		giveToGroup(s)
		s.DeleteVolume("v", false)
		_, err := leaveGroup(s, "w1", false)
		s.Must(err)
		_, err = s.Admin().DeleteGroup(s.Context(), "editors")
		s.ExpectRefusal(err, "is on the lists of v")
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v"})
		s.Must(err)
		expectKeptOut(s, "w1")
		s.Expect(s.Connect("w2", "g2"), 0)
		_, err = leaveGroup(s, "w2", false)
		s.Must(err)
		expectKeptOut(s, "w2")
		expectKeptOut(s, "w3")
	})
}

func TestARestoreKeepsAChangeOfAGroupThatTheVolumesServersMissed(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		giveToGroup(s)
		time.Sleep(5 * time.Second)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		_, err := leaveGroup(s, "w1", false)
		s.Must(err)
		s.Set("trash-for", "1h") // the catalogs' last records are not about groups
		s.CrashAndRestore(backup)
		expectKeptOut(s, "w1")
		s.Expect(s.Connect("w2", "g2"), 0)
		_, err = leaveGroup(s, "w2", false)
		s.Must(err)
		expectKeptOut(s, "w2")
	})
}
