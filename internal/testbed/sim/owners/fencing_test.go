package owners

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func TestDeposedPrimaryAndItsGatewayGiveNoAnswers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		inside, outside := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(inside, '1')
		s.Isolate(true, s.A, "g1")
		s.Write(outside, '2')
		s.ExpectUnavailable(inside)
		s.ExpectError("a write", inside.Write(sim.BlockOf('3'), 0), nbd.EIO)
		s.Isolate(false, s.A, "g1")
		s.Whole()
		s.Expect(inside, '2')
	})
}

func TestOldEpochsAndOldNumbersNeverWrite(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		g := s.Impersonate("g3")
		s.Connect("w2", "g2") // which lends its generation
		s.View(func(state *placement.State) { g.Generation = state.Ownership(g.IO.Unit.Volume()).Writers[1].Generation })
		g.Send(s.A, '2', 2, 2, wire.OK)
		s.Write(c, '3')
		g.Send(s.A, '2', 2, 2, wire.OK)
		g.Send(s.A, '4', 1, 1, wire.Superseded)
		g.Send(s.A, '4', 2+writers.Window, 2, wire.Invalid) // or the table could grow without end
		s.Expect(c, '3')

		s.FailOver(s.A)
		s.Expect(c, '3')
		g.Send(s.B, '5', 3, 2, wire.Stale)
		g.IO.Epoch = s.Unit().Epoch
		g.Send(s.B, '2', 2, 2, wire.OK) // the new primary knows it for a duplicate
		s.Expect(c, '3')
	})
}
