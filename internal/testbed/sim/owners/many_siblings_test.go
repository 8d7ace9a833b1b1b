package owners

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// No other connection ever writes, so there is no later write that this one could undo.
func TestTheOnlyWriterAmongManyConnectionsOfOneIdentityIsServed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		for i, host := range []string{"w1", "w2", "w3"} {
			for range []int{wire.MaxBeside - 1, wire.MaxBeside, 5 * wire.MaxBeside}[i] {
				s.Connect(host, "g1")
			}
			c := s.Connect(host, "g1")
			s.Write(c, host[1])
			s.Expect(c, host[1])
		}
	})
}

// Its client may have given the last connection's write up, and gone back to an earlier one.
func TestAFirstWriteUndoesNoneOfManyEarlierConnections(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		for i, host := range []string{"w1", "w2", "w3"} {
			var earlier []*nbdclient.Client
			for range 2*wire.MaxBeside + 1 {
				earlier = append(earlier, s.Connect(host, "g1"))
			}
			last := s.Connect(host, "g2")
			s.Write(earlier[i*wire.MaxBeside], host[1])
			s.ExpectHungUpOn(last, last.Write(sim.BlockOf('x'), 0))
			last = s.Reopen(last)
			s.Expect(last, host[1])
			s.Write(last, 'y')
		}
	})
}
