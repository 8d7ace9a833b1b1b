package open

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// No other connection ever writes, so there is no later write that this one could undo.
func TestTheOnlyWriterAmongManyConnectionsOfOneIdentityIsServed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		for range wire.MaxBeside - 1 {
			s.Connect("w1", "g1")
		}
		s.Write(s.Connect("w1", "g1"), '1')

		for range wire.MaxBeside {
			s.Connect("w2", "g1")
		}
		c := s.Connect("w2", "g1")
		err := c.Write(sim.BlockOf('2'), 0)
		known.Bug(s, known.Always, err != nil, "the only writer was hung up on")
		s.ExpectHungUpOn(c, err)
		c = s.Reopen(c)
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}
