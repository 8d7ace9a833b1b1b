package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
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
	for _, g := range w.gateways {
		w.nodes[g].status.Reachability.Stuck = nil
	}
	for _, id := range w.servers {
		w.nodes[id].dead = w.state.Node(id).Rack == w.state.Node(w.servers[0]).Rack
	}
	w.run(5 * time.Second)
	b.Run("a rack is down", count)
	b.Run("a rack is down, all of the status", func(b *testing.B) {
		for b.Loop() {
			w.planner.Status()
		}
	})
	b.Run("a rack is down, one volume", func(b *testing.B) {
		for b.Loop() {
			w.planner.ServiceOf(1)
		}
	})
	b.Run("a rack is down, one step", func(b *testing.B) {
		for b.Loop() {
			w.planner.Step(w.now)
		}
	})
}

// clone makes one from a new snapshot.
func (w *world) clone(name, of string) {
	v, q := w.state.VolumeNamed(of), snapshots.Request{Name: name}
	w.must(&placement.Command{Snapshots: &snapshots.Command{Volume: v.ID, Begin: &q}})
	id := w.state.SnapshotsOf(v.ID).IDs(cluster.SnapshotPending)[0]
	w.must(&placement.Command{Snapshots: &snapshots.Command{Volume: v.ID, Ready: &snapshots.Ready{Request: q, ID: id}}})
	w.must(&placement.Command{CreateVolume: &placement.CreateVolume{Name: name, Size: v.Size, UnitSize: v.UnitSize,
		Parent: cluster.Parent{Volume: v.ID, Snapshot: id}}})
}

func TestTheCountOfUnitsIsThatOfALookAtEach(t *testing.T) {
	troubled := 0
	for seed := range uint64(40) {
		w := newWorld(t, seed, 4, 8, 3)
		w.volume("a", 12)
		w.volume("b", 12)
		w.clone("child", "a")
		w.clone("grandchild", "child")
		units := slices.Collect(w.state.Units())
		for _, g := range w.gateways {
			r, some := &w.nodes[g].status.Reachability, units[w.rand.IntN(len(units))].ID
			if r.Users = []wire.User{{Volume: some.Volume(), Client: 1}}; w.rand.IntN(3) == 0 {
				r.Stuck = []cluster.UnitID{some}
			}
			w.nodes[g].status.Clients = 1
		}
		w.run(2 * time.Second)
		for _, id := range slices.Concat(w.servers, w.gateways) {
			w.nodes[id].dead, w.nodes[id].muted = w.rand.IntN(5) == 0, w.rand.IntN(10) == 0
		}
		for range 8 {
			w.run(time.Second)
			var want [3]int
			byUnit := w.planner.ServiceByUnit()
			for u := range w.state.Units() {
				unavailable, unknown := byUnit.Of(u)
				if own := w.planner.ServiceOf(u.ID.Volume()); own.evidence.cause(u) != byUnit.evidence.cause(u) {
					t.Fatalf("seed %d at %v: a look at its volume alone judges unit %s differently", seed, w.now, u.ID)
				}
				for i, counts := range []bool{unavailable, unknown, byUnit.evidence.hasOneInReach(u)} {
					if counts {
						want[i]++
					}
				}
			}
			if got := w.planner.Service(); want != [3]int{got.Unavailable, got.Unknown, got.OneInReach} {
				t.Fatalf("seed %d at %v: want %v unavailable, unknown and with one in reach: %+v", seed, w.now, want, got)
			}
			if want[0] > 0 && want[0] < len(units) {
				troubled++
			}
		}
	}
	if troubled < 100 {
		t.Errorf("only %d looks found some units served and others not", troubled)
	}
}
