package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func TestOneStuckReadDoesNotStopAnOnlyCopy(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.kill(s.b))
		s.fill(c, 4, '1')
		time.Sleep(10 * time.Second)
		var stuck atomic.Bool
		freed := make(chan struct{})
		defer close(freed)
		s.Disk(s.a).DropCache()
		s.Disk(s.a).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "data-") && !stuck.Swap(true) {
				<-freed
			}
			return nil
		})
		s.must(c.Start(&nbdclient.Request{Command: load.Read, Offset: 3 << 20, Data: make([]byte, 4096), Done: func(error) {}}))
		time.Sleep(8 * time.Second)
		if state := s.stateOf(s.a); !stuck.Load() || state != "up" {
			s.Errorf("a read is stuck: %v; the server is %s", stuck.Load(), state)
		}
		s.within(time.Second, "a write beside it", func() { s.write(c, '2') })
	})
}

func TestASlowServerComesBackThoughItsFileSystemIsFull(t *testing.T) {
	tell(t, spread, func(s *story) {
		w := s.writeSteadily(s.connect("w1", "g1"), 20, 4096, 10*time.Millisecond)
		s.Disk(s.a).SetLatency(300 * time.Millisecond)
		s.await("the verdict", func() bool { return len(s.namedSlow()) > 0 })
		w.stop()
		s.await("a pause between its bursts", func() bool {
			names, err := s.Disk(s.a).List()
			return err == nil && !strings.Contains(strings.Join(names, " "), "burst")
		})
		s.must(s.BreakDisk(s.a, chaos.FullDisk, true))
		s.Disk(s.a).SetLatency(syncTime)
		s.awaitWithin(20*time.Second, "the verdict's end", func() bool { return len(s.namedSlow()) == 0 })
	})
}
