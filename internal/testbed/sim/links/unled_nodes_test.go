package links

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestAFencedGatewayWhoseLinksHealServesWithoutTheManagers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CutBetween(true, []string{"g1"}, s.Named("s"))
		s.Await("the fence", func() bool { return s.Decided("fence") > 0 })
		time.Sleep(time.Second)
		s.Write(c, '2')

		away := append(s.Named("m"), s.Besides("g", "g1")...)
		s.Isolate(true, away...)
		s.CutBetween(false, []string{"g1"}, s.Named("s"))
		time.Sleep(sim.Recovery)
		failed := s.GaveEIO(c.Write(sim.BlockOf('3'), 0))
		known.Bug(s, known.Always, failed, "a gateway that reaches every server gives EIO, since no manager can lift its fence")

		s.Isolate(false, away...)
		s.Expect(c, '2')
		s.Write(c, '4')
		s.Expect(c, '4')
	})
}

func TestANodeWithANewAddressJoinsOnceItReachesAManager(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		joined := func() (at cluster.Epoch) {
			s.View(func(state *placement.State) { at = state.Named("g3").Joined })
			return at
		}
		before := joined()
		s.Must(s.Kill("g3"))
		s.CutBetween(true, []string{"g3"}, s.Named("m"))
		s.SetAddr("g3", "g3:7001")
		s.Must(s.Start("g3"))
		time.Sleep(sim.Recovery)
		if joined() != before {
			s.Error("g3 joined with no link to a manager, so the cut did not hold")
		}

		s.CutBetween(false, []string{"g3"}, s.Named("m"))
		s.Await("g3 to join", func() bool { return joined() > before })
		c := s.Connect("w1", "g3")
		s.Write(c, '1')
		s.Expect(c, '1')
	})
}

func TestServersCarryAFencedGatewaysReportsToTheManagers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CutBetween(true, []string{"g1"}, s.Named("s"))
		s.Await("the fence", func() bool { return s.Decided("fence") > 0 })
		s.CutBetween(true, []string{"g1"}, append(s.Named("m"), s.Besides("g", "g1")...))
		time.Sleep(10 * time.Second)
		s.CutBetween(false, []string{"g1"}, s.Named("s"))
		time.Sleep(sim.Recovery)
		s.Within(sim.Prompt, "a write", func() { s.Write(c, '2') })
	})
}

func TestAGatewayThatMissedAMoveFindsItsUnitWithoutTheManagers(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Isolate(true, "g1")
		s.DrainAway(s.A)
		s.DrainAway(s.B)
		s.Whole()
		time.Sleep(10 * time.Second)
		s.EachManager(s.Kill)
		s.Isolate(false, "g1")
		time.Sleep(sim.Recovery)
		s.Expect(c, '1')
	})
}
