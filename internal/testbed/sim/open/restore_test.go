package open

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestARestoreKeepsACommandThatOnlyOneRackSaved(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.EditAccess(admin.AccessEdit{AddWriters: []string{"w1", "w2"}})
		backup := s.BackUpManagers()
		away := slices.Concat(s.SameRack(s.A), s.SameRack(s.B))
		for _, name := range away {
			s.Must(s.Kill(name))
		}
		time.Sleep(10 * time.Second)
		s.EditAccess(admin.AccessEdit{Remove: []string{"w1"}})
		s.CrashAndRestore(backup, s.Besides("s", away...)...)
		known.Bug(s, known.Always, slices.Contains(s.Volume().Writers, "w1"), "the writer is back on the list")
	})
}

func hasDamagedFiles(s *sim.Story, server string) bool {
	names, err := s.Disk(server).List()
	s.Must(err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "damaged-1.") })
}

func TestDamagedFilesOutlastALossThatTheirServerMissed(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 12, Servers: 12, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		s.Set("rebuild-after", "3s")
		dropped := s.Record().Primary
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Flip(s.A, "manifest")
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		risks, err := s.Admin().Aside(s.Context(), s.A)
		s.Must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.A, risks)
		s.Must(err)
		s.AwaitRebuild(s.A)
		s.Set("cooldown", "1s")
		for moves := 0; slices.Contains(s.Record().Dropped, dropped) && moves < 20; moves++ { // a listed server would hear of the loss
			s.DrainAway(s.Unit().Copies[0])
		}
		s.Must(s.Start(s.A))
		s.Await("the damaged files", func() bool { return hasDamagedFiles(s, s.A) })
		time.Sleep(5 * time.Second)
		known.Bug(s, known.Always, !hasDamagedFiles(s, s.A), "the only copy of a write is gone")
	})
}

func TestARepeatReleasesNoManagersThoughTheFirstCallsManagerStopped(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		release := s.Repeatable("release-managers", nil)
		s.PowerCut("m3", func() {})
		s.Must(s.Stop("m2", true))
		first := release()
		s.Restart(s.Named("m")...)
		time.Sleep(10 * time.Second)
		s.PowerCut("m3", func() {})
		waited := s.Status().Stale
		again := release()
		if first != nil || again != nil || !waited {
			s.Fatalf("the calls gave %v and %v, and the managers waited between them: %v", first, again, waited)
		}
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, !s.Status().Stale, "the repeat ended a later wait")
	})
}
