package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// revertBesideADeafDeputy cuts the power, and starts A on a disk that lacks the write '3'. The deputy has that write.
// Its reports reach the managers, but nothing reaches the deputy.
func revertBesideADeafDeputy(s *sim.Story) {
	s.WriteTo("v", map[int64]byte{0: '1'})
	s.Must(s.Stop(s.B, true))
	s.WriteTo("v", map[int64]byte{0: '2'})
	deputy := s.Deputy()
	putBack, err := s.CopyDisk(s.A)
	s.Must(err)
	s.WriteTo("v", map[int64]byte{0: '3'})
	s.PowerCut(s.A, func() { s.Must(putBack()) })
	s.Must(s.Stop(s.B, true))
	s.Deafen(deputy)
	s.Must(s.Start(s.A))
	time.Sleep(sim.Recovery)
}

func TestNoLossIsOfferedWhileARestartedPrimaryHasNoRouteToItsDeputy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		revertBesideADeafDeputy(s)
		repair := func(w admin.Wait) bool { return w.Command == "" && strings.Contains(w.Reason, "waits for its deputy") }
		if !slices.ContainsFunc(s.Status().Waits, repair) {
			s.Errorf("the waits are %+v", s.Status().Waits)
		}
		risks, _ := s.Admin().Stuck(s.Context(), s.A)
		if slices.ContainsFunc(risks, func(r admin.Risk) bool { return r.Unit == s.Record().ID }) {
			s.Error("the primary's copy may be accepted")
		}
		s.CutBetween(false, s.Besides(""), s.Besides(""))
		time.Sleep(15 * time.Second)
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}

func TestAWaitForADeafDeputyIsNotSaidToEndByItself(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		revertBesideADeafDeputy(s)
		if waits := s.Status().Waits; slices.ContainsFunc(waits, func(w admin.Wait) bool { return strings.Contains(w.Reason, "this ends by itself") }) {
			s.Errorf("the waits are %+v", waits)
		}
	})
}

func TestNobodyIsToldToWaitForAReliefFromADeafDeputy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		deputy := s.Deputy()
		s.Must(s.Stop(s.A, true))
		s.Deafen(deputy)
		s.Must(s.Start(s.B))
		time.Sleep(sim.Recovery)
		if waits := s.Status().Waits; len(waits) != 1 || !strings.Contains(waits[0].Reason, "bring back "+deputy) {
			s.Errorf("the waits are %+v", waits)
		}
	})
}
