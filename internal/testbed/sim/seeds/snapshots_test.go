package seeds

import (
	"fmt"
	"testing"

	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// TestSeedsWithSnapshots runs TestSeeds' schedules while snapshots come and go, on two copies and three. It runs a quarter of -seeds.
func TestSeedsWithSnapshots(t *testing.T) {
	t.Parallel()
	shapes := []sim.Shape{sim.Shapes[0], sim.Shapes[1], sim.Shapes[3], sim.FourRacks}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.Seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Simulate(t, seed, shapes[seed%uint64(len(shapes))], func(t *testing.T, c *sim.Cluster) {
				result := sim.RunSchedule(t, c, chaos.Config{
					Seed: seed, Snapshots: true, WithThree: chaos.DrawWithThree(seed, c.Fleet()), CopyRate: chaos.DrawCopyRate(seed),
					Schedule: chaos.Draw(seed, c.Fleet(), *sim.FaultsFor).WithLostCaches(seed, c.Fleet(), *sim.FaultsFor),
				})
				t.Logf("%d snapshots", result.Snapshots)
			})
		})
	}
}
