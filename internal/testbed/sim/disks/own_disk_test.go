package disks

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestOneStuckReadDoesNotStopAnOnlyCopy(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Kill(s.B))
		s.Fill(c, 4, '1')
		time.Sleep(10 * time.Second)
		var stuck atomic.Bool
		freed := make(chan struct{})
		defer close(freed)
		s.Disk(s.A).DropCache()
		s.Disk(s.A).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "data-") && !stuck.Swap(true) {
				<-freed
			}
			return nil
		})
		s.Must(c.Start(&nbdclient.Request{Command: load.Read, Offset: 3 << 20, Data: make([]byte, 4096), Done: func(error) {}}))
		time.Sleep(8 * time.Second)
		if state := s.StateOf(s.A); !stuck.Load() || state != "up" {
			s.Errorf("a read is stuck: %v; the server is %s", stuck.Load(), state)
		}
		s.Within(time.Second, "a write beside it", func() { s.Write(c, '2') })
	})
}

func TestASlowServerComesBackThoughItsFileSystemIsFull(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		w := writeSteadily(s, s.Connect("w1", "g1"), 20, 4096, 10*time.Millisecond)
		s.Disk(s.A).SetLatency(300 * time.Millisecond)
		s.Await("the verdict", func() bool { return len(s.NamedSlow()) > 0 })
		w.stop()
		s.Await("a pause between its bursts", func() bool {
			names, err := s.Disk(s.A).List()
			return err == nil && !strings.Contains(strings.Join(names, " "), "burst")
		})
		s.Must(s.BreakDisk(s.A, chaos.FullDisk, true))
		s.Disk(s.A).SetLatency(sim.SyncTime)
		s.AwaitWithin(20*time.Second, "the verdict's end", func() bool { return len(s.NamedSlow()) == 0 })
	})
}
