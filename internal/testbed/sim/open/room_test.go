package open

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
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
		known.Bug(s, known.Always, !s.HasData("s4"), "nothing moved to the empty server")
	})
}

func TestADeletedSnapshotMakesRoomForAStaleCopy(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		s.Must(s.Kill(s.B))
		takeSnapshot(s)
		s.Fill(c, 16, '2')
		s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + 8*sim.MiB)
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		before := s.UsedBytes(s.A)
		_, err := s.Admin().DeleteSnapshot(s.Context(), admin.SnapshotRef{Volume: "v", Name: "s"})
		s.Must(err)
		time.Sleep(time.Minute)
		known.Bug(s, known.Always, s.Unit().Degraded && s.UsedBytes(s.A) >= before, "no room came back, and the unit has one copy")
	})
}
