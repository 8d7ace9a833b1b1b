package links

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

// A gateway in a fleet has more links than it may guess detours for at once.
func TestAGatewayCutFromAFleetDoesNotWaitForItsFence(t *testing.T) {
	t.Parallel()
	sim.Simulate(t, 1, sim.Shape{Managers: 3, Racks: 10, Servers: 120, Gateways: 4}, func(t *testing.T, c *sim.Cluster) {
		s := &sim.Story{T: t, Cluster: c}
		_, err := c.Admin().CreateVolume(t.Context(), admin.NewVolume{Name: "v", Size: 240 << 20, UnitSize: 1 << 20})
		s.Must(err)
		h := history.New(history.Full)
		clients := []load.Client{{Volume: h.Volume("v", false), Dial: c.Dial("w1", "g1"),
			Workload: load.Workload{Mix: load.Small(0.7, 0), Depth: 1000, Rate: 2000}}}
		time.Sleep(5 * time.Second)
		run, err := load.Start(t.Context(), load.Config{Clients: clients})
		s.Must(err)
		time.Sleep(time.Second)

		var pairs [][2]string
		for _, server := range c.Fleet().Servers {
			pairs = append(pairs, [2]string{"g1", server}, [2]string{server, "g1"})
		}
		s.Must(c.Cut(pairs, true))
		time.Sleep(4 * time.Second)
		run.Stop()
		stats := run.Total()
		s.Must(errors.Join(stats.LastError, h.Check()))
		t.Log(stats)
		if stats.LongestStall > 400*time.Millisecond || s.Decided("fence") != 1 || s.Decided("degrade") > 0 {
			t.Errorf("%v; %d fences, %d degraded writes", stats, s.Decided("fence"), s.Decided("degrade"))
		}
	})
}
