package open

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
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
		s.Create(admin.NewVolume{Name: "others", Size: 256 * sim.MiB, UnitSize: 4 * sim.MiB}) // a server reports routes only to its partners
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
		misleads := slices.ContainsFunc(s.Status().Waits, func(w admin.Wait) bool { return strings.Contains(w.Reason, "this ends by itself") })
		known.Bug(s, known.Always, misleads, "status names no fault to repair")
	})
}

func TestAtLevel8AReturningCopyRelievesItsPrimary(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CopyRate("1MiB")
		s.Must(s.Stop(s.B, true))
		s.Fill(c, 16, '2')
		s.Deputy()
		s.Must(s.Start(s.B))
		s.Await("the return", func() bool { return s.CopiedByAll() > 2*sim.MiB })
		s.Must(s.Stop(s.A, true))
		time.Sleep(sim.Recovery)
		known.Bug(s, known.Always, s.ByteAt(c, 15*sim.MiB) == sim.Failing, "the refill has made the deputy's log useless")
	})
}

func TestAnOnlyCopyIsServedWithoutItsDeputyAndTheManagers(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		deputy := s.Deputy()
		s.EachManager(s.Kill)
		s.Write(c, '3')
		s.Must(s.Stop(deputy, true))
		known.Bug(s, known.Always, s.GaveEIO(c.Write(sim.BlockOf('4'), 0)), "an only copy gives EIO though it reaches every gateway")
	})
}
