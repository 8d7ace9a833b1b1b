package sim

import (
	"testing"

	"causeway/internal/control/admin"
)

// The log hears the same of this client as of one that keeps a connection at each gateway.
func TestAClientThatLeftASilentGatewayIsNotOutdatedByWhatItLeftThere(t *testing.T) {
	for name, shared := range map[string]bool{"owned": false, "shared, and made again": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				left := s.tagged(s.Dial("w1", "g1"), "desk")
				s.must(s.kill("g1"))
				left.Close()
				moved := s.tagged(s.Dial("w1", "g2"), "desk")
				s.write(moved, '1')
				moved.Disconnect(s.Context())
				if shared {
					s.makeAgain(true)
				}
				s.takeTurn('2')
				s.write(s.tagged(s.Dial("w1", "g2"), "desk"), '3')
			})
		})
	}
}
