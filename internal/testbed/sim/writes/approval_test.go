package writes

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// A server asks to write alone and restarts on an old disk. The test closes in
// on the moment of the approval, until the restart falls between that and the
// request. That takes an operator. At no moment does it lose anything.
func TestApprovalThatOutlivesItsServer(t *testing.T) {
	t.Parallel()
	delay, step := 512*time.Millisecond, 256*time.Millisecond
	for try, late := 0, false; !late && !t.Failed(); try, step = try+1, max(step/2, 2*time.Millisecond) {
		if try == 60 {
			t.Fatal("no approval came late, so the test showed nothing")
		}
		sim.Simulate(t, 1, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, func(t *testing.T, c *sim.Cluster) {
			fleet := c.Fleet()
			// The leader drops a request whose asker has gone, so it must be on its way into the log. The
			// leader's own disk stays quick, or the question whether s1's disk can go would wait for that entry.
			leader := (&sim.Story{T: t, Cluster: c}).Status().Leader
			for _, m := range fleet.Managers {
				if m != leader {
					c.Disk(m).SetLatency(100 * time.Millisecond)
				}
			}
			result := sim.RunSchedule(t, c, chaos.Config{Seed: 1, Schedule: chaos.Schedule{
				{At: 500 * time.Millisecond, For: 500*time.Millisecond + delay, Kind: chaos.OldDisk, Nodes: []string{"s1"}},
				{At: 1000 * time.Millisecond, For: 2000 * time.Millisecond, Kind: chaos.Cut, Nodes: []string{"s2"}, Others: slices.Concat(fleet.Managers, fleet.Servers, fleet.Gateways)},
			}})
			late = (&sim.Story{T: t, Cluster: c}).Decided("accept") > 0
			if result.Spared > 0 {
				delay -= step
			} else {
				delay += step
			}
		})
	}
}
