package links

import (
	"testing"
	"time"

	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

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
		for try := range 30 {
			time.Sleep(8 * time.Second)
			s.Must(s.Pause("g3", true))
			answered := make(chan error, 1)
			s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, 4*sim.MiB), Done: func(err error) { answered <- err }}))
			time.Sleep(200 * time.Millisecond)
			s.Must(s.Pause("g3", false))
			time.Sleep(5 * time.Second)
			if len(answered) == 0 {
				s.Fatalf("read %d had no answer for 5 s", try)
			}
			s.Must(<-answered)
		}
		s.Expect(viewer, '1')
	})
}
