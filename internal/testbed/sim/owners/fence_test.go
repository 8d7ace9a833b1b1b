package owners

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// The log never hears of this fence. A later writer's read alone must put it on both copies.
func TestReadFencesAUnitAcrossFailoverAndRestart(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(time.Second)
		g := s.Impersonate("g3")
		g.Send(s.A, '1', 1, 1, wire.OK)

		read := g.IO
		read.Op, read.Fence = wire.Read, g.IO.Writer.Generation
		answer := make(chan wire.Code, 1)
		s.Disk(s.B).SetLatency(300 * time.Millisecond)
		g.Links.Peer(s.A, link.Main).Call(wire.KindIO, read.Append(nil), buf.Buf{}, func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
		if code := <-answer; code != wire.OK {
			s.Fatalf("the read: %v", code)
		}
		s.Must(s.Stop(s.B, true)) // it keeps only what it had synced
		s.Disk(s.B).SetLatency(time.Millisecond)
		s.Must(s.Stop(s.A, true))
		for _, name := range []string{s.A, s.B, "g3"} { // the copies wait for every gateway's answer
			s.Must(s.Start(name))
		}
		time.Sleep(5 * time.Second)
		if n := s.Decided("degrade"); n > 0 {
			s.Fatal("the read was answered before both copies had the fence")
		}

		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.Unit().Copies[0], true))
		s.Expect(c, '1')
		g = s.Impersonate("g3")
		g.Send(s.Unit().Copies[0], '2', 2, 2, wire.Displaced)
		s.Expect(c, '1')
	})
}
