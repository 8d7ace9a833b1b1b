package seeds

import (
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// lingering keeps s1 alive until its disk is emptied, so that it wins approvals after that disk was judged expendable.
type lingering struct{ *sim.Cluster }

func (c lingering) Stop(node string, powerLoss bool) error {
	if node == "s1" {
		return nil
	}
	return c.Cluster.Stop(node, powerLoss)
}

func (c lingering) Wipe(node string) error {
	err := c.Cluster.Stop("s2", false)
	time.Sleep(10 * time.Second)
	return errors.Join(err, c.Cluster.Stop(node, false), c.Cluster.Wipe(node), c.Start("s2"))
}

// Random schedules meet this too seldom to show that a run goes through all its checks after an acceptance.
func TestARunGoesOnAfterALateApprovalIsOverruled(t *testing.T) {
	t.Parallel()
	sim.Simulate(t, 1, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, func(t *testing.T, c *sim.Cluster) {
		_, err := chaos.Run(t.Context(), lingering{c}, chaos.Config{
			Seed: 1, VolumeSize: 4 << 20, UnitSize: 2 << 20, Rate: 25, Recovered: c.CompareCopies,
			Schedule: chaos.Schedule{
				{At: 3 * time.Second, For: 15 * time.Second, Kind: chaos.Kill, Nodes: c.Fleet().Gateways}, // so that no approval is used
				{At: 5 * time.Second, Kind: chaos.Wipe, Nodes: []string{"s1"}},
			},
			Standing: &chaos.Fault{Kind: chaos.Cut, Nodes: []string{"s1"}, Others: []string{"g1"}},
		})
		if err != nil {
			t.Error(err)
		}
		decisions, err := c.Admin().Decisions(t.Context(), admin.DecisionFilter{})
		if !slices.ContainsFunc(decisions, func(d admin.Decision) bool { return d.Action == string(placement.ActionAccept) }) {
			t.Errorf("no copy was accepted (error: %v)", err)
		}
	})
}
