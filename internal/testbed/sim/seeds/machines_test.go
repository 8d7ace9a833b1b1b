package seeds

import (
	"fmt"
	"testing"

	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// Random schedules on machines with several disks, where many faults hit a whole machine. It runs a quarter of -seeds.
func TestMachineSeeds(t *testing.T) {
	t.Parallel()
	shapes := []sim.Shape{
		{Managers: 3, Racks: 3, Servers: 6, Disks: 2, Gateways: 3},
		{Managers: 3, Racks: 2, Servers: 8, Disks: 2, Gateways: 3},
		{Managers: 3, Racks: 3, Servers: 9, Disks: 3, Gateways: 2},
	}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.Seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Simulate(t, seed, shapes[seed%uint64(len(shapes))], func(t *testing.T, c *sim.Cluster) {
				fleet := c.Fleet()
				sim.RunSchedule(t, c, chaos.Config{
					Seed: seed, Schedule: chaos.Draw(seed, fleet, *sim.FaultsFor), WithThree: chaos.DrawWithThree(seed, fleet),
					Standing: chaos.DrawStanding(seed, fleet), Lasting: chaos.DrawLasting(seed, fleet), CopyRate: chaos.DrawCopyRate(seed),
				})
			})
		})
	}
}
