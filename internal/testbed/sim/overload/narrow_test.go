package overload

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// Only its primary hears the secondary's machine, and the primary is the last to say so. So it is when both
// ports have just narrowed, and the pair's own writes fill them.
func TestAServerThatOnlyALatePartnerHearsIsNotGivenUp(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := warmedUp(s)
		for _, other := range slices.Concat(s.Named("m"), s.Named("g"), s.Named("s")) {
			if other != s.A && other != s.B {
				s.Must(s.Cut([][2]string{{other, s.B}, {s.B, other}}, true))
			}
		}
		s.Net.Delay(s.A, 40*time.Millisecond)
		s.Write(c, '2')
		time.Sleep(500 * time.Millisecond)
		s.BlamesNobody()
	})
}
