package copies

import (
	"testing"
	"time"

	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestTheRightDiskOfARemovedServerStopsItsUnit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		right := revertUnnoticed(s)[s.A]
		s.DrainAway(s.A)
		s.Must(s.Kill(s.A))
		s.Command(placement.Command{Remove: s.A})
		s.SetDisk(s.A, right)
		s.Must(s.Start(s.A))
		time.Sleep(15 * time.Second)
		s.ExpectStoppedFor(s.A)
		time.Sleep(time.Second)
		s.ExpectQuarantinedOn(s.A, '2')
	})
}

// Its partner has restarted since the last write, so to weigh the disk would stop the unit.
func TestARemovedServersLastDiskStopsNothingWithAnUnansweredWrite(t *testing.T) {
	tellOfAnUnsentWrite(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		restartSecondaries(s)
		s.Isolate(true, s.A, "g1")
		s.BeginWrite(c, 0, 4096, 'x')
		time.Sleep(sim.WithoutRounds + 20*time.Millisecond)
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop("g1", true))
		s.Isolate(false, s.A, "g1")
		s.Must(s.Start("g1"))
		s.RebuildsSoon()
		s.AwaitRebuild(s.A)
		s.Command(placement.Command{Remove: s.A})
		s.Must(s.Start(s.A))
		time.Sleep(30 * time.Second)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}

func TestARightDiskThatReturnsForARestoreStopsItsUnit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		right := revertUnnoticed(s)[s.A]
		s.WriteTo("v", map[int64]byte{sim.MiB: '3', 2 * sim.MiB: '3', 3 * sim.MiB: '3'})
		backup := s.BackUpManagers()
		s.Must(s.Kill(s.A))
		s.SetDisk(s.A, right)
		s.CrashAndRestore(backup)
		s.ExpectStoppedFor(s.A)
		time.Sleep(time.Second)
		s.ExpectQuarantinedOn(s.A, '2')
	})
}
