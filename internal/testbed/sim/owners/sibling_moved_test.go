package owners

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The log hears the same of this client as of one that keeps a connection at each gateway.
func TestAClientThatLeftASilentGatewayWritesUntilAnotherDoes(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"owned": false, "shared, and made again": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				left := s.Tagged(s.Dial("w1", "g1"), "desk")
				s.Must(s.Kill("g1"))
				left.Close()
				moved := s.Tagged(s.Dial("w1", "g2"), "desk")
				moved = s.TakeOver(moved, '1')
				moved.Disconnect(s.Context())
				if shared {
					makeAgain(s, true)
				}
				s.TakeTurn('2')
				expectReadOnly(s, s.Tagged(s.Dial("w1", "g2"), "desk"))
				s.Write(s.Tagged(s.Dial("w1", "g2"), "fresh"), '3')
			})
		})
	}
}
