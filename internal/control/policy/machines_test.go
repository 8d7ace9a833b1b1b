package policy

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/bays"
)

func TestAMachinesServersShareItsMoves(t *testing.T) {
	w := newWorldOf(t, 1, bays.Layout{Servers: 24, Racks: 3, Disks: 8}, 3)
	w.volume("a", 120)
	w.must(&placement.Command{Set: map[string]string{"rebuild-after": "1s"}})
	w.run(5 * time.Second)
	for _, id := range w.ids("h1") {
		w.nodes[id].dead = true
	}
	most := 0
	for range 120 {
		w.run(time.Second)
		sending, receiving := map[cluster.Machine]int{}, map[cluster.Machine]int{}
		for _, u := range w.state.Moves() {
			from, to := w.state.Node(u.Primary).Machine(), w.state.Node(u.Target).Machine()
			sending[from]++
			receiving[to]++
			most = max(most, sending[from], receiving[to])
		}
	}
	if most != w.state.Settings().MovesServer || w.state.Counts().Degraded > 0 {
		t.Errorf("a machine had %d moves at once, and the units are %+v", most, w.state.Counts())
	}
}

// BenchmarkMachines times one Step, with its planning, at 1,600 servers on 400 machines, 120 gateways and 324,000 units.
func BenchmarkMachines(b *testing.B) {
	w := newWorldOf(b, 1, bays.Layout{Servers: 1600, Racks: 20, Disks: 4}, 120)
	began := time.Now()
	for i := range 9000 {
		w.volume(fmt.Sprint("v", i), 36)
	}
	b.Logf("a volume took %v to create", time.Since(began)/9000)
	w.must(&placement.Command{Set: map[string]string{"rebuild-after": "1s"}})
	w.run(3 * time.Second)
	step := func(b *testing.B) {
		for b.Loop() {
			w.planner.plannedEpoch = 0
			w.planner.Step(w.now)
		}
		b.ReportMetric(float64(w.state.Counts().Moving), "moves")
	}
	b.Run("idle", step)
	for _, dead := range []string{"h1", "r2"} {
		for _, id := range w.ids(dead) {
			w.nodes[id].dead = true
		}
		w.run(8 * time.Second)
		b.Run(dead+" dead", step)
	}
	w.must(&placement.Command{ApproveRack: &placement.Switch{Name: "r2", On: true}})
	w.run(time.Second)
	b.Run("r2 approved", step)
}

// The cause may be the machine's port.
func TestACopyThatStallsLeavesItsMachine(t *testing.T) {
	w := newWorldOf(t, 1, bays.Layout{Servers: 16, Racks: 2, Disks: 4}, 3)
	w.volume("a", 64)
	s1 := w.state.Named("s1")
	for _, u := range w.state.Held(s1.ID) {
		w.sizes[u.ID] = 1 << 30
	}
	w.run(5 * time.Second)
	copiesOn := func(servers string) (n int) {
		for _, id := range w.ids(servers) {
			n += w.state.Load(id).Copies
		}
		return n
	}
	before := copiesOn("s3,s5,s7")
	w.nodes[s1.ID].refuses, w.nodes[s1.ID].boots = true, nil
	w.boot(s1.ID, s1.Identity, s1.Rack)
	w.run(7 * time.Minute)
	if copiesOn("s1") > 0 || copiesOn("h1") != before {
		t.Errorf("s1 has %d copies, and its neighbours went from %d to %d", copiesOn("s1"), before, copiesOn("s3,s5,s7"))
	}
}
