package placement

import (
	"fmt"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func fleet(t testing.TB, volumes, units int) *fixture {
	f := newFixture(t, 20, 400, 120)
	for i := range volumes {
		f.must(create(fmt.Sprint("v", i), units))
	}
	return f
}

func TestAllocationIsEvenWithFewPartners(t *testing.T) {
	for _, c := range []struct{ racks, servers, units int }{{3, 6, 96}, {2, 4, 16}, {4, 30, 3000}, {20, 400, 1200}, {20, 400, 100_000}} {
		f := newFixture(t, c.racks, c.servers, 0)
		f.must(create("a", c.units))
		var copies, leads, partners []int
		for _, n := range f.Nodes() {
			load := f.Load(n.ID)
			copies, leads = append(copies, load.Copies), append(leads, 2*load.Primaries-load.Copies)
			partners = append(partners, len(f.Partners(n.ID)))
		}
		got := fmt.Sprintf("%+v: %d to %d copies, lead %d to %d, %d to %d partners", c,
			slices.Min(copies), slices.Max(copies), slices.Min(leads), slices.Max(leads), slices.Min(partners), slices.Max(partners))
		t.Log(got)
		if slices.Max(copies)-slices.Min(copies) > 2+slices.Min(copies)/20 || slices.Max(leads)-slices.Min(leads) > 10 ||
			slices.Max(partners) > Partnerships+2 || slices.Min(partners) < 2 || f.Check() != nil {
			t.Error(got)
		}
	}
}

func TestAllocationWeighsRoomAndAvoidsTrouble(t *testing.T) {
	f := newFixture(t, 4, 8, 1)
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictServer, Servers: []cluster.NodeID{1}}}))
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictLink, Servers: []cluster.NodeID{2}, Gateways: []cluster.NodeID{9}}}))
	c := create("a", 350)
	c.Hints = &Hints{Fullness: []byte{4: 90, 5: 50}, Shun: []cluster.NodeID{3}}
	f.must(c)
	for id, want := range []int{1: 0, 0, 0, 0, 100, 200, 200, 200} {
		if got := f.Load(cluster.NodeID(id)).Copies; got < want*9/10 || got > want*11/10 {
			t.Errorf("s%d has %d copies, want about %d", id, got, want)
		}
	}
}

// BenchmarkFleet times the log's work at 520 nodes, 9,000 volumes and 99,000 units.
func BenchmarkFleet(b *testing.B) {
	f := fleet(b, 9000, 11)
	run := func(name string, op func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				op()
			}
		})
	}
	run("create and delete", func() {
		f.must(create("x", 11))
		f.must(Command{DeleteVolume: "x"})
	})
	run("degrade and rejoin a server", func() {
		for _, kind := range []wire.ChangeKind{wire.Degrade, wire.Rejoin} {
			var c Command
			for _, u := range f.Held(1) {
				c.Changes = append(c.Changes, f.ask(u.Other(1), kind, u, 1).Changes...)
			}
			f.must(c)
		}
	})
	run("deltas of that for every node", func() {
		for _, n := range f.Nodes() {
			f.Delta(n.ID, f.Epoch()-1)
		}
	})
	run("full delta for a gateway", func() { f.Delta(520, 0) })
	snapshot := f.Snapshot()
	b.Logf("the snapshot has %d bytes", len(snapshot))
	run("snapshot", func() { f.Snapshot() })
	run("restore", func() {
		if err := New().Restore(snapshot); err != nil {
			b.Fatal(err)
		}
	})
}
