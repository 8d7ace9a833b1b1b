package policy

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestServiceFollowsTheGatewaysSurveys(t *testing.T) {
	w := newWorld(t, 1, 2, 2, 3)
	w.volume("a", 4)
	first := cluster.UnitOf(w.state.VolumeNamed("a").ID, 0)
	for name, c := range map[string]struct {
		reachabilityReports  [3]wire.ReachabilityReport
		unavailable, unknown int
	}{
		"all is well":        {},
		"a request is stuck": {[3]wire.ReachabilityReport{{Stuck: []cluster.UnitID{first, 1 << 60}}}, 1, 0},
	} {
		for i, g := range w.gateways {
			w.nodes[g].status.Reachability = c.reachabilityReports[i]
		}
		w.run(2 * time.Second)
		if got := w.planner.Status().Service; got.Unavailable != c.unavailable || got.Unknown != c.unknown {
			t.Errorf("%s: %d unavailable and %d unknown, want %d and %d: %+v", name, got.Unavailable, got.Unknown, c.unavailable, c.unknown, got.Outages)
		}
	}
}

func TestANewLeaderCountsStrandedClientsBeforeItsFirstStep(t *testing.T) {
	w := newWorld(t, 1, 2, 2, 3)
	w.volume("a", 4)
	g := w.nodes[w.gateways[0]]
	g.status.Reachability.Users = []wire.User{{Volume: w.state.VolumeNamed("a").ID, Client: 1}}
	w.run(2 * time.Second)
	g.dead = true
	w.run(10 * time.Second)
	if got := New(w.state, w.matrix, w.term+1, w.now).Status().Service; got.Unknown != 4 {
		t.Errorf("%d units are unknown, want 4: %+v", got.Unknown, got.Outages)
	}
}

// BenchmarkService times the count of unavailable units at 400 × 120 with 9,000 volumes and 396,000 units.
func BenchmarkService(b *testing.B) {
	w := newWorld(b, 1, 20, 400, 120)
	for i := range 9000 {
		w.volume(fmt.Sprint("v", i), 44)
	}
	count := func(b *testing.B) {
		w.run(2 * time.Second)
		for b.Loop() {
			w.planner.service(nil)
		}
		b.ReportMetric(float64(len(wire.Marshal(w.report(w.gateways[0])))), "B/report")
	}
	for i, g := range w.gateways {
		for j := range 75 {
			users := &w.nodes[g].status.Reachability.Users
			*users = append(*users, wire.User{Volume: cluster.VolumeID(1 + 75*i + j), Client: 1 << 31})
		}
	}
	b.Run("calm", count)
	for _, g := range w.gateways {
		reachability := &w.nodes[g].status.Reachability
		for i := range wire.MaxReported {
			reachability.Stuck = append(reachability.Stuck, cluster.UnitOf(cluster.VolumeID(int(g)*17), i%44))
		}
	}
	b.Run("every survey full", count)
}
