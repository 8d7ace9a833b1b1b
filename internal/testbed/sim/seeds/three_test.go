package seeds

import (
	"fmt"
	"testing"

	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// TestSeedsWithThreeCopies runs TestSeeds' schedules on volumes of both kinds. It runs half of -seeds.
func TestSeedsWithThreeCopies(t *testing.T) {
	t.Parallel()
	shapes := []sim.Shape{sim.Shapes[0], sim.Shapes[1], sim.Shapes[3], sim.FourRacks}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.Seeds/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Simulate(t, seed, shapes[seed%uint64(len(shapes))], func(t *testing.T, c *sim.Cluster) {
				sim.RunSchedule(t, c, chaos.Config{
					Seed: seed, Schedule: chaos.Draw(seed, c.Fleet(), *sim.FaultsFor).WithLostCaches(seed, c.Fleet(), *sim.FaultsFor),
					Standing: chaos.DrawStanding(seed, c.Fleet()), Lasting: chaos.DrawLasting(seed, c.Fleet()), CopyRate: chaos.DrawCopyRate(seed),
					WithThree: []string{"plain", "attached", "contested", "heavy"},
				})
			})
		})
	}
}
