package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestARestoreKeepsMovesPaused(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		for _, on := range []bool{true, false} {
			backup := s.BackUpManagers()
			s.Command(placement.Command{PauseMoves: &placement.Switch{On: on}})
			s.CrashAndRestore(backup)
			if s.Status().MovesPaused != on {
				s.Errorf("the restore undid a switch to %v", on)
			}
		}
	})
}

func TestARestoreKeepsMaintenance(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		for _, on := range []bool{true, false} {
			backup := s.BackUpManagers()
			for _, name := range []string{"", s.A} {
				_, err := s.Admin().Maintenance(s.Context(), name, on)
				s.Must(err)
			}
			s.CrashAndRestore(backup)
			if all, state := s.Status().Maintenance, s.StateOf(s.A); all != on || (state == "maintenance") != on {
				s.Errorf("after a switch to %v, the cluster's is %v, and the server is %s", on, all, state)
			}
		}
	})
}

func TestACommandThatOnlyOneRackSavedIsPending(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.EditAccess(admin.AccessEdit{AddWriters: []string{"w1", "w2"}})
		backup := s.BackUpManagers()
		away := slices.Concat(s.SameRack(s.A), s.SameRack(s.B))
		for _, name := range away {
			s.Must(s.Kill(name))
		}
		time.Sleep(10 * time.Second)
		remove := s.Repeatable("edit-access", admin.AccessEdit{Name: "v", Remove: []string{"w1"}})
		if e := remove(); e == nil || !e.Pending {
			s.Fatalf("with one rack the command gives %v", e)
		}
		s.Must(s.Start(s.A))
		s.AwaitWithin(time.Minute, "its success", func() bool { return remove() == nil })
		s.CrashAndRestore(backup, s.Besides("s", away...)...)
		if slices.Contains(s.Volume().Writers, "w1") {
			s.Error("the writer is back on the list")
		}
	})
}

// With two racks one has to do, as one copy does for a write.
func TestARestoreWithoutOneOfTwoRacksServesNothingUnasked(t *testing.T) {
	sim.TellOn(t, sim.Shapes[2], sim.OneUnit, func(s *sim.Story) {
		s.EditAccess(admin.AccessEdit{AddWriters: []string{"w1", "w2"}})
		backup := s.BackUpManagers()
		for _, name := range s.SameRack(s.A) {
			s.Must(s.Kill(name))
		}
		time.Sleep(10 * time.Second)
		s.EditAccess(admin.AccessEdit{Remove: []string{"w1"}})
		gone := s.SameRack(s.B)
		for _, name := range s.Names {
			_ = s.Stop(name, true) // some have stopped already
		}
		s.AddServer("s9", "spare")
		s.CrashAndRestore(backup, gone...)
		if !s.Record().Lost {
			s.Errorf("the unit is %+v", s.Unit())
		}
	})
}

func TestARestoreKeepsASettingThatOnlyOneRackSaved(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		away := slices.Concat(s.SameRack(s.A), s.SameRack(s.B))
		for _, name := range away {
			s.Must(s.Kill(name))
		}
		time.Sleep(10 * time.Second)
		_, err := s.Admin().PauseMoves(s.Context(), true)
		_, ofAbsent := s.Admin().Drain(s.Context(), s.B, true)
		_, ofAll := s.Admin().Maintenance(s.Context(), "", true)
		if !admin.IsPending(err) || !admin.IsPending(ofAbsent) || !admin.IsPending(ofAll) {
			s.Errorf("with one rack, a pause gives %v, a drain %v, and maintenance %v", err, ofAbsent, ofAll)
		}
		_, err = s.Admin().Drain(s.Context(), s.Besides("s", away...)[0], true)
		s.Must(err)
		set := s.Repeatable("set", map[string]string{"rebuild-after": "1h"})
		if e := set(); e == nil || !e.Pending {
			s.Fatalf("with one rack the setting gives %v", e)
		}
		s.Must(s.Start(s.A))
		s.AwaitWithin(time.Minute, "its success", func() bool { return set() == nil })
		s.CrashAndRestore(backup, s.Besides("s", away...)...)
		var after time.Duration
		s.View(func(state *placement.State) { after = state.Settings().RebuildAfter })
		if after != time.Hour {
			s.Error("the setting is as it was before")
		}
	})
}
