package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAFencedGatewayStopsNoEveningOut(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 3}, sim.Spread, func(s *sim.Story) {
		s.Set("cooldown", "5s")
		s.Fill(s.Connect("w1", "g1"), 24, '1')
		s.CutBetween(true, []string{"g3"}, s.Named("s"))
		s.Await("the fence", func() bool { return len(s.Status().FencedGateways) > 0 })
		for _, name := range s.Named("s") {
			s.Disk(name).SetCapacity(s.Disk(name).Used() + 8*sim.MiB)
		}
		s.AddServer("s4", s.Address(s.A).Rack)
		time.Sleep(time.Minute)
		if !s.HasData("s4") {
			s.Fatal("nothing moved to the empty server")
		}
	})
}

func TestAnEmptiedServerStopsNoRebuildInItsRack(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 12 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		s.Set("rebuild-after", "3s")
		s.Set("evacuate-after", "1s")
		s.Set("cooldown", "5s")
		rack := s.SameRack(s.A)
		s.CutBetween(true, rack[:1], s.Named("g"))
		time.Sleep(30 * time.Second)
		s.Must(s.Kill(rack[1]))
		time.Sleep(30 * time.Second)
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		if slices.ContainsFunc(units, func(u admin.Unit) bool { return u.Degraded }) {
			s.Fatal("units stay on one copy")
		}
	})
}

func TestARebuildGoesOnAfterItsTargetDies(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 21, Gateways: 1}, admin.NewVolume{Size: 32 * sim.MiB, UnitSize: 32 * sim.MiB}, func(s *sim.Story) {
		s.Set("rebuild-after", "3s")
		s.CopyRate("1MiB")
		s.Fill(s.Connect("w1", "g1"), 32, '1')
		s.Must(s.Kill(s.B))
		s.Await("a rebuild", func() bool { return s.Unit().MovingTo != "" })
		time.Sleep(8 * time.Second)
		s.Must(s.Kill(s.Unit().MovingTo))
		time.Sleep(80 * time.Second)
		if s.Unit().Degraded {
			s.Fatal("the unit waits for a cooldown")
		}
	})
}
