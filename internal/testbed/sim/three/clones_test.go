package three

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The current copies are cut off with one gateway, and go on serving it. Clones of some of them start outside, and so do the stale copies.
func TestClonesServeNothingWhileTheOriginalsMay(t *testing.T) {
	t.Parallel()
	for current := 1; current <= 3; current++ {
		for clones := 1; clones <= current; clones++ {
			t.Run(fmt.Sprintf("%d of %d current copies", clones, current), func(t *testing.T) {
				sim.TellOfThree(t, sim.FourRacks, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB, Shared: true}, func(s *sim.Story) {
					s.FailDeputies()
					inside, outside, copies := s.Connect("w1", "g1"), s.Connect("w2", "g2"), s.Unit().Copies
					for _, name := range copies[current:] {
						s.Must(s.Stop(name, true))
					}
					s.Write(inside, '1')
					time.Sleep(3 * time.Second)
					side := slices.Concat([]string{"g1"}, copies[:current])
					if current == 1 {
						side = append(side, "g3") // an only copy needs most gateways
					}
					s.Isolate(true, side...)
					for _, name := range copies[current-clones : current] {
						for _, other := range side {
							s.Must(s.Cut([][2]string{{"twin-" + name, other}, {other, "twin-" + name}}, true))
						}
						defer s.Twin(name, s.Disk(name).Crash())()
					}
					for _, name := range copies[current:] {
						s.Must(s.Start(name))
					}
					time.Sleep(10 * time.Second)
					s.Write(inside, '2')
					s.ExpectUnavailable(outside)
				})
			})
		}
	}
}
