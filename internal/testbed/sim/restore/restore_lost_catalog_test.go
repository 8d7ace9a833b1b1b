package restore

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// leaveOnlyThePair drains the servers that have no copy, so that the unit can get no other.
func leaveOnlyThePair(s *sim.Story) {
	for _, name := range s.Named("s") {
		if name != s.A && name != s.B {
			s.DrainAway(name)
		}
	}
}

// acceptEmptyB loses '1' at the start of the unit, and then writes '2' further on. A stays stopped.
func acceptEmptyB(s *sim.Story) {
	s.WriteTo("v", map[int64]byte{0: '1'})
	s.Must(s.Kill(s.A))
	s.ChangeDisk(s.B, nil)
	s.AcceptLoss(s.B)
	s.Release(true)
	s.WriteTo("v", map[int64]byte{2 * sim.MiB: '2'})
	s.ExpectIn("v", map[int64]byte{0: sim.Failing})
}

func restoreWithoutCatalog(s *sim.Story, backup admin.Backup, server string) {
	for _, name := range s.Names {
		_ = s.Stop(name, true) // some have stopped already
	}
	s.Must(s.Disk(server).Remove("catalog"))
	s.Must(s.Disk(server).SyncDir())
	s.CrashAndRestore(backup)
}

func useAside(s *sim.Story, server string) {
	s.Helper()
	risks, err := s.Admin().Aside(s.Context(), server)
	s.Must(err)
	_, err = s.Admin().UseAside(s.Context(), server, risks)
	s.Must(err)
	time.Sleep(3 * time.Second)
}

func discardAside(s *sim.Story, server string) {
	s.Helper()
	risks, err := s.Admin().Aside(s.Context(), server)
	s.Must(err)
	_, err = s.Admin().DiscardAside(s.Context(), server, risks)
	s.Must(err)
}

func TestARestoreKeepsACopyThatOnlyALostCatalogKnewToBeAside(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		leaveOnlyThePair(s)
		backup := s.BackUpManagers()
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.Release(true)
		s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
		restoreWithoutCatalog(s, backup, s.B)
		s.ExpectIn("v", map[int64]byte{0: '1', sim.MiB: '3', 2 * sim.MiB: 0})
		time.Sleep(time.Second)
		s.ExpectQuarantinedOn(s.A, '2')
	})
}

func TestLostBlocksStayErrorsThroughARestoreWithoutTheCatalog(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		leaveOnlyThePair(s)
		backup := s.BackUpManagers()
		acceptEmptyB(s)
		restoreWithoutCatalog(s, backup, s.B)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing, 2 * sim.MiB: '2'})
		time.Sleep(time.Second)
		useAside(s, s.A)
		s.ExpectIn("v", map[int64]byte{0: '1', 2 * sim.MiB: 0})
	})
}

func TestLostBlocksStayErrorsInACopyThatWasDiscardedAndAcceptedAgain(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		leaveOnlyThePair(s)
		acceptEmptyB(s)
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		useAside(s, s.A)
		s.Must(s.Kill(s.B))
		discardAside(s, s.B)
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing, 2 * sim.MiB: '2'})
	})
}

func TestDamagedFilesOutlastWhatGoesOnWithoutThem(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(*sim.Story, admin.Backup){
		"a restore": func(s *sim.Story, backup admin.Backup) {
			s.CrashAndRestore(backup, s.A)
			s.Must(s.Start(s.A))
		},
		"a restore after it has joined again": func(s *sim.Story, backup admin.Backup) {
			s.Must(s.Start(s.A))
			time.Sleep(5 * time.Second)
			s.CrashAndRestore(backup)
			s.AcceptLoss(s.B)
		},
		"an accepted loss": func(s *sim.Story, _ admin.Backup) {
			s.Must(s.Start(s.A))
			s.Must(s.Start(s.B))
			time.Sleep(10 * time.Second)
			s.AcceptLoss(s.B)
			discardAside(s, s.A)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				s.FailDeputies()
				backup := s.BackUpManagers()
				s.WriteAloneOnA()
				s.Must(s.Kill(s.A))
				s.Flip(s.A, "manifest")
				goOn(s, backup)
				time.Sleep(time.Minute)
				if !hasDamagedFiles(s, s.A) {
					s.Error("the only copy of a write is gone")
				}
			})
		})
	}
}

func TestARestoreWithoutACatalogRefillsACopyThatIsOnlyStale(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		leaveOnlyThePair(s)
		backup := s.BackUpManagers()
		s.WriteAloneOnA()
		restoreWithoutCatalog(s, backup, s.A)
		if u := s.Unit(); u.Degraded || len(u.Aside) > 0 {
			s.Errorf("the unit is %+v", u)
		}
	})
}

func hasDamagedFiles(s *sim.Story, server string) bool {
	names, err := s.Disk(server).List()
	s.Must(err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "damaged-1.") })
}

func TestDamagedFilesOutlastALossThatTheirServerMissed(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 12, Servers: 12, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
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
		if !hasDamagedFiles(s, s.A) {
			s.Error("the only copy of a write is gone")
		}
	})
}
