package open

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestAtLevel8AReturningCopyRelievesItsPrimary(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sim.OneUnit, func(s *sim.Story) {
		s.Roll()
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
		known.Bug(s, known.Always, s.ByteAt(c, 15*sim.MiB) == sim.Failing, "the refilled copy waits for an operator")
		c.Disconnect(s.Context())
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '2', 15 * sim.MiB: '2'})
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

func TestAnEmptyCopySalvagesItsDeputysLog(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.Deputy()
		s.Must(s.Stop(s.A, true))
		s.Must(s.Wipe(s.B))
		s.Must(s.Start(s.B))
		time.Sleep(sim.Recovery)
		risks, err := s.Admin().Stuck(s.Context(), s.B)
		s.ExpectRisk(risks, err, "has taken from the log")
		s.AcceptLoss(s.B)
		known.Bug(s, known.Always, s.ByteAt(s.Connect("w2", "g2"), 0) == sim.Failing, "a block gives EIO, though the log had it")
	})
}

// The unit as it is now would fit, but the log has its writes before its trim.
func TestAFullCopyRelievesItsPrimaryIfItsUnitHasBeenTrimmed(t *testing.T) {
	const size = 64 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		s.Must(s.Stop(s.B, false))
		s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + 8<<20)
		s.Fill(c, 64, '2')
		trimmed := make(chan error, 1)
		s.Must(c.Start(&nbdclient.Request{Command: load.Trim, Offset: sim.MiB, Length: size - sim.MiB, Done: func(err error) { trimmed <- err }}))
		s.Must(<-trimmed)
		s.Must(s.Stop(s.A, true))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, s.Unit().Copies[0] != s.B, "the copy has no space for writes that were trimmed later")
		s.Disk(s.B).SetCapacity(1 << 30)
		s.AwaitRelief(s.B)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

func TestALostDeputyIsReplaced(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		s.Must(s.Kill(s.Deputy()))
		s.Write(c, '3')
		known.Bug(s, known.Always, s.Total("causeway_server_degraded_writes_total") > 0, "a write went to one disk, though other servers are fit")
		s.Expect(c, '3')
	})
}

func TestAHiccupDropsNoHealthyCopy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(5 * time.Second)
		s.Must(s.Pause(s.B, true))
		time.AfterFunc(100*time.Millisecond, func() { s.Must(s.Pause(s.B, false)) })
		s.Write(c, '2')
		s.Whole()
		known.Bug(s, known.Always, s.Decided("drop-copy") > 0, "a pause of 100 ms dropped a copy")
	})
}

// The managers have yet to find b down, so they move a's copy, and do not replace b's. The deputy's loss lets that move end.
func TestADrainJustAfterAPartnersDeathGivesTheUnitASecondCopyFirst(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		c.Disconnect(s.Context())
		deputy := s.Deputy()
		_, err := s.Admin().Drain(s.Context(), s.A, true)
		s.Must(err)
		s.Await("the move's pause", func() bool { return s.Unit().Paused })
		s.ChangeDisk(deputy, nil)
		s.Await("the move", func() bool { return !slices.Contains(s.Unit().Copies, s.A) })
		u := s.Unit()
		known.Bug(s, known.Always, u.Degraded, "the only copy has moved within its rack")
		s.ChangeDisk(u.Copies[0], nil)
		time.Sleep(6 * time.Second)
		s.Log(s.Status().Waits)
		s.AcceptLoss(s.A)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}
