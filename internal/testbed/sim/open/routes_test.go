package open

import (
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// startRead reads the volume's first bytes, and returns a flag that any answer sets.
func startRead(s *sim.Story, c *nbdclient.Client, size int) *atomic.Bool {
	var answered atomic.Bool
	s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, size), Done: func(error) { answered.Store(true) }}))
	return &answered
}

func TestStalledWritesHoldUpNoReadOfTheirConnection(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 128 * sim.MiB, UnitSize: 128 * sim.MiB}, func(s *sim.Story) {
		s.Set("stall-after", "5s")
		s.Set("suspect-after", "5s")
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for range 500 {
			s.Expect(c, '1')
		}
		s.Must(s.Pause(s.B, true))
		s.BeginWrite(c, sim.MiB, sim.MiB, '2')
		s.Within(sim.Prompt, "a read beside one stalled write", func() { s.Expect(c, '1') })
		for i := range int64(66) {
			s.BeginWrite(c, (i+2)*sim.MiB, sim.MiB, '2')
		}
		answered := startRead(s, c, 4096)
		time.Sleep(2 * time.Second)
		known.Bug(s, known.Always, !answered.Load(), "the read waits")
	})
}
