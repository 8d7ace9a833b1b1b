package open

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestABadBlockThatACloneHasOverwrittenFailsNoRead(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Must(s.Connect("w1", "g1").Write(slices.Concat(sim.BlockOf('B'), sim.BlockOf('a')), 0))
		takeSnapshot(s)
		cloneAs(s, "clone")
		s.Restart(s.A, s.B)
		s.Whole()
		s.Rot(s.A, sim.BlockOf('B'))
		s.Rot(s.B, sim.BlockOf('B'))
		clone := open(s, "w2", "g1", "clone/t")
		s.Write(clone, 'n')
		s.Expect(clone, 'n')
		known.Bug(s, known.Always, s.GaveEIO(clone.Read(make([]byte, 8192), 0)), "a read of that block and its neighbour failed")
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
		known.Bug(s, known.Always, slices.ContainsFunc(units, func(u admin.Unit) bool { return u.Degraded }), "units stay on one copy")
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
		known.Bug(s, known.Always, s.Unit().Degraded, "the unit waits for a cooldown")
	})
}

func TestARemovedServerFailsItsHealthCheck(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		empty := s.Besides("s", s.A, s.B)[0]
		_, err := s.Admin().Drain(s.Context(), empty, true)
		s.Must(err)
		_, err = s.Admin().Remove(s.Context(), empty)
		s.Must(err)
		time.Sleep(30 * time.Second)
		running := s.Server(empty)
		known.Bug(s, known.Always, running != nil && running.Healthy() == nil, "it still passes")
	})
}
