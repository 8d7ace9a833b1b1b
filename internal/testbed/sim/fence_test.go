package sim

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/transport/link"
)

// The log never hears of this fence. A later writer's read alone must put it on both copies.
func TestReadFencesAUnitAcrossFailoverAndRestart(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		time.Sleep(time.Second)
		g := s.impersonate("g3")
		g.send(s.a, '1', 1, 1, wire.OK)

		read := g.io
		read.Op, read.Fence = wire.Read, g.io.Writer.Generation
		answer := make(chan wire.Code, 1)
		s.Disk(s.b).SetLatency(300 * time.Millisecond)
		g.links.Peer(s.a, link.Main).Call(wire.KindIO, read.Append(nil), buf.Buf{}, func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
		if code := <-answer; code != wire.OK {
			s.Fatalf("the read: %v", code)
		}
		s.must(s.Stop(s.b, true)) // it keeps only what it had synced
		s.Disk(s.b).SetLatency(time.Millisecond)
		s.must(s.Stop(s.a, true))
		for _, name := range []string{s.a, s.b, "g3"} { // the copies wait for every gateway's answer
			s.must(s.Start(name))
		}
		time.Sleep(5 * time.Second)
		if n := s.decided("degrade"); n > 0 {
			s.Fatal("the read was answered before both copies had the fence")
		}

		c := s.connect("w1", "g1")
		s.must(s.Stop(s.unit().Copies[0], true))
		s.expect(c, '1')
		g = s.impersonate("g3")
		g.send(s.unit().Copies[0], '2', 2, 2, wire.Displaced)
		s.expect(c, '1')
	})
}
