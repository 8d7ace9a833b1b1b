package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestStatusNamesTheOneCopyThatUndoesAnAcceptance(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		expectWayBack := func(server string) {
			s.Helper()
			notes := strings.Join(s.Status().Notes, "\n")
			if strings.Count(notes, "Only to undo decision") != 1 || !strings.Contains(notes, "`causeway node use-aside "+server+" --volume v --units 0`") {
				s.Fatalf("the way back is to %s, but status says:\n%s", server, notes)
			}
		}
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.Must(s.Start(s.A))
		s.Whole()
		expectWayBack(s.A)

		served := s.Unit().Copies[0]
		s.ExpectQuarantinedOn(s.A, '2')
		s.Restart(s.Named("m")...)
		s.Whole()
		if quarantined := s.Unit().Aside; len(quarantined) != 2 {
			s.Fatalf("set aside: %v", quarantined)
		}
		expectWayBack(served)
	})
}

func TestStatusNamesTheCopyOfEachLossOfAUnit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
		lose := func(b byte) (away string) {
			copies := s.Unit().Copies
			s.Must(s.Kill(copies[1]))
			s.WriteTo("v/mount"+string(b), map[int64]byte{0: b})
			s.Must(s.Kill(copies[0]))
			s.Must(s.Start(copies[1]))
			time.Sleep(10 * time.Second)
			s.AcceptLoss(copies[1])
			s.Must(s.Start(copies[0]))
			s.Whole()
			return copies[0]
		}
		s.WriteTo("v", map[int64]byte{0: '1'})
		first, second := lose('2'), lose('3')
		for _, server := range []string{first, second} {
			if !s.Noted("`causeway node use-aside " + server + " --volume v --units 0`") {
				s.Fatalf("status has no way back to %s: %q", server, s.Status().Notes)
			}
		}
		s.ExpectQuarantinedOn(second, '3')
		s.ExpectQuarantinedOn(first, '2')
	})
}

func TestARestoreKeepsWhichCopiesWereSetAsideSecond(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.Must(s.Start(s.A))
		s.Whole()
		second := s.Unit().Copies[1]
		s.ExpectQuarantinedOn(s.A, '2')
		s.Whole()

		s.CrashAndRestore(s.BackUpManagers())
		risks, err := s.Admin().Aside(s.Context(), second)
		if err != nil || len(risks) != 1 || !risks[0].Second {
			s.Fatalf("set aside on %s: %+v, %v", second, risks, err)
		}
	})
}

func TestStatusNamesTheWayBackToADiskThatWasDeclaredLost(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.GiveUpDisk(s.A)
		time.Sleep(3 * time.Second)
		s.AcceptLoss(s.B)
		wayBack := "`causeway node use-aside " + s.A + " --volume v --units 0`"
		if s.Noted(wayBack) {
			s.Fatalf("status offers a disk that is still lost: %q", s.Status().Notes)
		}
		s.Must(s.Start(s.A))
		s.Whole()
		if !s.Noted(wayBack) {
			s.Fatalf("status has no way back: %q", s.Status().Notes)
		}
		s.ExpectQuarantinedOn(s.A, '2')
	})
}
