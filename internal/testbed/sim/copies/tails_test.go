package copies

import (
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// Each write is small enough to be left in its secondary's tail, and together they are half as much again as a server's share.
func TestSmallTailsOfManyUnitsKeepToTheirShareOfMemory(t *testing.T) {
	const units, size, writers, share = 12000, 16 << 10, 200, 64 << 20
	sim.TellOn(t, pairOfServers, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c, data := s.Connect("w1", "g1"), make([]byte, size)
		data[0] = 1
		var writing sync.WaitGroup
		for first := range int64(writers) {
			writing.Go(func() {
				for unit := first; unit < units; unit += writers {
					s.Must(c.Write(data, unit*sim.MiB))
				}
			})
		}
		writing.Wait()
		if each := s.Total("causeway_server_tail_bytes") / 2; each > share || each < share/2 {
			t.Errorf("each of the two servers keeps %d MiB of recent writes", each>>20)
		}
	})
}

// The write's gateway is gone, so no hint has b keep that write for the next deputy. The managers are too late to drop a.
func TestAPrimaryWhoseDiskHungWithAnUnawaitedWriteRelievesItsSuccessor(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.HangLog(true)
		hung := s.Disk(s.A)
		hung.HangSyncs(true)
		afterCrash := hung.Crash()
		s.BeginWrite(c, 4096, 4096, 'x')
		time.Sleep(3 * time.Millisecond)
		s.Must(s.Kill("g1"))
		time.Sleep(2500 * time.Millisecond)
		s.Isolate(true, s.A)
		hung.HangSyncs(false)
		s.Must(s.Kill(s.A))
		s.SetDisk(s.A, afterCrash)
		s.Isolate(false, s.A)
		s.HangLog(false)
		c = s.Connect("w1", "g2")
		s.Write(c, '2')
		s.Deputy()
		s.Must(s.Stop(s.B, true))
		s.Must(s.Start(s.A))
		s.Expect(c, '2')
		s.AwaitRelief(s.A)
	})
}
