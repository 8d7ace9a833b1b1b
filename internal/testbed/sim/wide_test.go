package sim

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

// A gateway in a fleet has more links than it may guess detours for at once.
func TestAGatewayCutFromAFleetDoesNotWaitForItsFence(t *testing.T) {
	t.Parallel()
	simulate(t, 1, Shape{Managers: 3, Racks: 10, Servers: 120, Gateways: 4}, func(t *testing.T, c *Cluster) {
		s := &story{T: t, Cluster: c}
		_, err := c.Admin().CreateVolume(t.Context(), admin.NewVolume{Name: "v", Size: 240 << 20, UnitSize: 1 << 20})
		s.must(err)
		h := history.New(history.Full)
		clients := []load.Client{{Volume: h.Volume("v", false), Dial: c.Dial("w1", "g1"),
			Workload: load.Workload{Mix: load.Small(0.7, 0), Depth: 1000, Rate: 2000}}}
		time.Sleep(5 * time.Second)
		run, err := load.Start(t.Context(), load.Config{Clients: clients})
		s.must(err)
		time.Sleep(time.Second)

		var pairs [][2]string
		for _, server := range c.Fleet().Servers {
			pairs = append(pairs, [2]string{"g1", server}, [2]string{server, "g1"})
		}
		s.must(c.Cut(pairs, true))
		time.Sleep(4 * time.Second)
		run.Stop()
		stats := run.Total()
		s.must(errors.Join(stats.LastError, h.Check()))
		t.Log(stats)
		if stats.LongestStall > 400*time.Millisecond || s.decided("fence") != 1 || s.decided("degrade") > 0 {
			t.Errorf("%v; %d fences, %d degraded writes", stats, s.decided("fence"), s.decided("degrade"))
		}
	})
}
