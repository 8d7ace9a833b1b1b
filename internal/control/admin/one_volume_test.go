package admin

import (
	"fmt"
	"runtime"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
)

// Both servers are down, so every unit of every volume waits.
func TestAQuestionAboutOneVolumeCostsNoMoreBesideThousands(t *testing.T) {
	s := placement.New()
	apply := func(c *placement.Command) {
		if c.Places() {
			c.Placed = s.NewAllocator(nil).Place(c)
		}
		if err := s.Apply(c).Err; err != nil {
			t.Fatal(err)
		}
	}
	apply(&placement.Command{Init: &placement.Init{Cluster: 1}})
	for _, name := range []string{"s1", "s2"} {
		apply(&placement.Command{Join: &placement.Join{From: cluster.Identity{Name: name, Role: cluster.Server}, Join: wire.Join{Rack: name, Boot: 1}}})
	}
	const volumes = 4000
	for i := range volumes {
		apply(&placement.Command{CreateVolume: &placement.CreateVolume{Name: fmt.Sprint("v", i), Size: 1 << 20}})
	}
	for _, n := range s.Nodes() {
		apply(&placement.Command{Reactions: []placement.Reaction{{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{n.ID}}}}})
	}
	e := evidence{Evidence: manager.Evidence{State: s, Matrix: matrix.New()}}
	e.Planner = policy.New(s, e.Matrix, 1, 0)

	// Other tests' allocations count too, so the cheapest try does.
	least := ^uint64(0)
	for range 20 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		units, err := listUnits(e, named{"v7"})
		shown, _ := showVolume(e, named{"v7"})
		runtime.ReadMemStats(&after)
		if err != nil || len(units) != 1 || !units[0].Unavailable || units[0].Unknown || shown.Units.Unavailable != 1 {
			t.Fatalf("the answers are %+v (%v) and %+v", units, err, shown.Units)
		}
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	if least > 8*volumes {
		t.Errorf("two questions took %d bytes beside %d volumes", least, volumes)
	}
}
