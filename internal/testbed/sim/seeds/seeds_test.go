package seeds

import (
	"fmt"
	"sync/atomic"
	"testing"

	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// TestSeeds runs random schedules of faults. For more of them:
//
//	go test ./internal/testbed/sim/seeds -run TestSeeds -timeout 0 -seed 1000 -seeds 10000
func TestSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, *sim.FirstSeed, *sim.Seeds, plain)
}

// The same schedules, while the log defers the drops of units that no client waits for. It runs a quarter of -seeds.
func TestSeedsAsIfLarge(t *testing.T) {
	t.Parallel()
	runSeeds(t, *sim.FirstSeed, *sim.Seeds/4, asIfLarge)
}

// The same schedules, while some links lose half of their packets. It runs a quarter of -seeds.
func TestLossySeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, *sim.FirstSeed, *sim.Seeds/4, lossy)
}

// In this schedule a detour's answer waits out a cut, and requests then lose every route.
func TestADetourThatWasCutPutsOffNoError(t *testing.T) {
	t.Parallel()
	runSeeds(t, 493, 1, plain)
}

type variant int

const (
	plain variant = iota
	lossy
	asIfLarge
)

func runSeeds(t *testing.T, first, count uint64, v variant) {
	var rescued, played atomic.Int64
	t.Cleanup(func() {
		const enough = 8 // one schedule may slow no copy
		if played.Load() >= enough && rescued.Load() < 10*played.Load() {
			t.Errorf("in %d seeds, only %d reads did without a slow copy", played.Load(), rescued.Load())
		}
	})
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := sim.Shapes[seed%uint64(len(sim.Shapes))]
			shape.AsIfLarge = v == asIfLarge
			sim.Simulate(t, seed, shape, func(t *testing.T, c *sim.Cluster) {
				schedule := chaos.Draw(seed, c.Fleet(), *sim.FaultsFor).WithLostCaches(seed, c.Fleet(), *sim.FaultsFor)
				if v == lossy {
					schedule = schedule.WithLossyLinks(seed, c.Fleet(), *sim.FaultsFor)
				}
				sim.RunSchedule(t, c, chaos.Config{
					Seed: seed, Schedule: schedule,
					Standing: chaos.DrawStanding(seed, c.Fleet()), Lasting: chaos.DrawLasting(seed, c.Fleet()), CopyRate: chaos.DrawCopyRate(seed),
				})
				played.Add(1)
				rescued.Add(c.Rescued())
			})
		})
	}
}
