package sim

import (
	"slices"
	"testing"

	"causeway/internal/testbed/chaos"
)

// A server asks to write alone and restarts on an old disk. The test closes in
// on the moment of the approval, until the restart falls between that and the
// request. That takes an operator. At no moment does it lose anything.
func TestApprovalThatOutlivesItsServer(t *testing.T) {
	t.Parallel()
	delay, step := 512*ms, 256*ms
	for try, late := 0, false; !late && !t.Failed(); try, step = try+1, max(step/2, 2*ms) {
		if try == 60 {
			t.Fatal("no approval came late, so the test showed nothing")
		}
		simulate(t, 1, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, func(t *testing.T, c *Cluster) {
			fleet := c.Fleet()
			// The leader drops a request whose asker has gone, so it must be on its way into the log. The
			// leader's own disk stays quick, or the question whether s1's disk can go would wait for that entry.
			leader := (&story{T: t, Cluster: c}).status().Leader
			for _, m := range fleet.Managers {
				if m != leader {
					c.Disk(m).SetLatency(100 * ms)
				}
			}
			result := runSchedule(t, c, chaos.Config{Seed: 1, Schedule: chaos.Schedule{
				{At: 500 * ms, For: 500*ms + delay, Kind: chaos.OldDisk, Nodes: []string{"s1"}},
				{At: 1000 * ms, For: 2000 * ms, Kind: chaos.Cut, Nodes: []string{"s2"}, Others: slices.Concat(fleet.Managers, fleet.Servers, fleet.Gateways)},
			}})
			late = (&story{T: t, Cluster: c}).decided("accept") > 0
			if result.Spared > 0 {
				delay -= step
			} else {
				delay += step
			}
		})
	}
}
