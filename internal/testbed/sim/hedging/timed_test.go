package hedging

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
)

// One wrong time spoils the gateway's estimate of that server's clock, and so of which way its queues lie.
func TestASecondaryTimesADivertedReadAndHearsItsDemand(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(time.Second)
		g := s.Impersonate("g3")
		g.Send(s.A, '1', 1, 1, wire.OK)
		read := wire.IO{
			Op: wire.Read, Unit: g.IO.Unit, Epoch: g.IO.Epoch, Offset: cluster.ChunkSize / 2, Length: cluster.BlockSize,
			Scheduled: true, Demand: fair.Demand{Need: fair.Delayed},
		}
		answer := make(chan wire.Timed, 1)
		done := func(code wire.Code, header []byte, _ buf.Buf) {
			var timed wire.Timed
			if code == wire.OK {
				timed.Cut(header)
			}
			answer <- timed
		}
		began := time.Now()
		g.Links.Peer(s.B, link.Main).Call(wire.KindHedge, wire.AppendHead(read.Append(nil), cluster.Head{}), buf.Buf{}, done)
		timed := <-answer
		if took := time.Since(began); timed.Answered-timed.Arrived > took || timed.Advice.Need != fair.Delayed {
			s.Errorf("after %v it answered %+v", took, timed)
		}
	})
}
