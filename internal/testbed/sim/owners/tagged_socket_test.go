package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// A dial from an attach's own host reaches its socket, and one from elsewhere its port.
func TestAGivenUpWriteUndoesNoneWhenATagMovesToOrFromASocket(t *testing.T) {
	t.Parallel()
	for name, from := range map[string][2]string{"socket to port": {"w1", "w2"}, "port to socket": {"w2", "w1+b"}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				for _, host := range []string{"w1", "w1+b"} {
					_, detach := s.Socket(host)
					defer detach()
				}
				old := s.Tagged(s.Dial(from[0], "w1"), "vm")
				s.Write(old, '1')
				s.Unplug(true, "w1")
				sim.StartWrite(s, old, '2')
				next := s.Tagged(s.Dial(from[1], "w1+b"), "vm")
				if err := next.Write(sim.BlockOf('3'), 0); err != nil {
					s.ExpectHungUpOn(next, err)
					next = s.Tagged(s.Dial(from[1], "w1+b"), "vm")
					s.Write(next, '3')
				}
				s.Unplug(false, "w1")
				time.Sleep(10 * time.Second)
				s.Expect(next, '3')
			})
		})
	}
}

// Neither attach is ever silent. The last write stands for one that a relay has held.
func TestATagOrdersItsWritesOnTheSocketsOfTwins(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, detach := s.Socket("w1")
		defer detach()
		second, detachTwin := s.Socket("w1+b")
		defer detachTwin()
		old := s.Tagged(first, "vm")
		s.Write(old, '1')
		next := s.Tagged(second, "vm")
		if next.Write(sim.BlockOf('3'), 0) != nil {
			next = s.Tagged(second, "vm")
			s.Write(next, '3')
		}
		s.ExpectRefused(old)
		s.Expect(next, '3')
	})
}
