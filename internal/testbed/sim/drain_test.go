package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// An attached workstation counts as a client of the gateway that it uses. A
// drain moves it on, but the last gateway keeps it rather than fail its I/O.
func TestDrainsMoveAnAttachedClientButNeverStrandIt(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w2")
		defer detach()
		inUse := func() (gateways []string) {
			for i := range 20 {
				s.write(c, byte(i))
				time.Sleep(250 * time.Millisecond)
			}
			nodes, err := s.Admin().Nodes(s.Context())
			s.must(err)
			for _, n := range nodes {
				if n.Clients > 0 {
					gateways = append(gateways, n.Name)
				}
			}
			return gateways
		}
		var drained []string
		for range s.Fleet().Gateways {
			used := inUse()
			if len(used) != 1 || slices.Contains(drained, used[0]) {
				t.Errorf("with %v drained, the client counts at %v", drained, used)
				return
			}
			drained = append(drained, used[0])
			_, err := s.Admin().Drain(s.Context(), used[0], true)
			s.must(err)
		}
		if used := inUse(); len(used) != 1 {
			t.Errorf("with every gateway draining, the client counts at %v", used)
		}
	})
}
