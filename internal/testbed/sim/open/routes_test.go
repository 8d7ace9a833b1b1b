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
	"causeway/internal/testbed/simnet"
)

// startRead reads the volume's first bytes, and returns a flag that any answer sets.
func startRead(s *sim.Story, c *nbdclient.Client, size int) *atomic.Bool {
	var answered atomic.Bool
	s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, size), Done: func(error) { answered.Store(true) }}))
	return &answered
}

func TestAGatewayFindsItsOnlyRelayAtANewAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, relay := s.Connect("w1", "g1"), s.Bystander()
		s.Write(c, '1')
		s.CutBetween(true, []string{"g1"}, s.Besides("", "g1", relay))
		time.Sleep(4 * time.Second)
		s.Write(c, '2')
		s.Must(s.Kill(relay))
		time.Sleep(6 * time.Second)
		s.CutBetween(true, []string{relay}, s.Besides("", "g1", "m2", relay))
		s.SetAddr(relay, relay+":7001")
		s.Must(s.Start(relay))
		time.Sleep(sim.Recovery)
		known.Bug(s, known.Always, s.GaveEIO(c.Write(sim.BlockOf('3'), 0)), "the gateway serves nothing")
	})
}

func TestAttachLeavesALossyGatewayForASoundOne(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Fill(c, 4, '1')
		viewer := s.Connect("w2", "g3")
		for _, other := range s.Besides("", "g1", "g2") {
			s.Net.Impair("g1", other, simnet.Damage{Loss: 0.65})
			s.Net.Impair("g2", other, simnet.Damage{Loss: 0.65})
		}
		waits := false
		for try := 0; try < 30 && !waits; try++ {
			time.Sleep(8 * time.Second)
			s.Must(s.Pause("g3", true))
			answered := startRead(s, c, 4*sim.MiB)
			time.Sleep(200 * time.Millisecond)
			s.Must(s.Pause("g3", false))
			time.Sleep(5 * time.Second)
			waits = !answered.Load()
		}
		s.Expect(viewer, '1')
		known.Bug(s, known.Always, waits, "a read had no answer for 5 s")
	})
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
