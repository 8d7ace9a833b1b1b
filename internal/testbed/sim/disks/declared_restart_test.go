package disks

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestABriefRestartStopsNoRebuildOfALostDisk(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 36 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		s.Set("moves-server", "1")
		s.Set("copy-rate-server", "256KiB")
		s.Must(s.Kill(s.A))
		s.Fill(s.Connect("w1", "g1"), 36, '1')
		s.GiveUpDisk(s.A)
		s.Must(s.Start(s.A))
		time.Sleep(time.Second / 2)
		s.Must(s.Kill(s.A))
		s.AwaitWithin(2*time.Minute, "the rebuild", func() bool { return s.Status().Units.Degraded == 0 })
	})
}
