package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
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

// createDefault creates a volume as the admin API does.
func (f *fixture) createDefault(name string, size int64, copies int) []*Unit {
	f.t.Helper()
	l, err := f.ChooseLayout(size, cluster.Layout{})
	if err != nil {
		f.t.Fatal(err)
	}
	return f.UnitsOf(f.must(Command{CreateVolume: &CreateVolume{Name: name, Size: size, UnitSize: l.UnitSize, Stripe: l.Stripe, Copies: copies}}).Volume.ID)
}

// Volumes of 20 GB to 20 TB fill 400 servers with 6 TB each.
func TestVolumesOfAllSizesArePromisedEvenly(t *testing.T) {
	for copies := 2; copies <= 3; copies++ {
		f, r := newFixture(t, 20, 400, 0), rand.New(rand.NewPCG(1, 1))
		shared, promised, total := map[[2]cluster.NodeID]int64{}, map[cluster.NodeID]int64{}, int64(0)
		for total < 400*6e12 {
			size := int64(2e10 * math.Pow(1000, r.Float64()))
			for _, u := range f.createDefault(fmt.Sprint("v", total), size, copies) {
				v := f.Volume(u.ID.Volume())
				bytes := v.Layout().Below(u.ID.Index(), v.Size)
				for _, id := range u.Copies() {
					promised[id], total = promised[id]+bytes, total+bytes
					for _, other := range u.OtherCopies(id) {
						shared[[2]cluster.NodeID{id, other}] += bytes / int64(copies-1)
					}
				}
			}
		}
		mean, all := float64(total)/400, slices.Collect(maps.Values(promised))
		least, most := float64(slices.Min(all))/mean, float64(slices.Max(all))/mean
		busiest := float64(slices.Max(slices.Collect(maps.Values(shared)))) / mean
		got := fmt.Sprintf("%d copies, %d units: servers have %.3f to %.3f of the mean, and one partner up to %.3f",
			copies, f.Counts().Units, least, most, busiest)
		t.Log(got)
		if most > 1.1 || busiest > 2.0/Partnerships {
			t.Error(got)
		}
	}
}

func TestANewServerGetsOnlyItsShareOfAVolume(t *testing.T) {
	for _, servers := range []int{3, 6, 12, 60} {
		for copies := 2; copies <= 3; copies++ {
			f := newFixture(t, 3, servers, 0)
			f.must(create("old", 100*servers))
			f.must(f.start("new", "r1"))
			units := len(f.createDefault("v", 384<<30, copies))
			if got, share := f.Load(f.Named("new").ID).Copies, units*copies/(servers+1); got == 0 || got > share+1 {
				t.Errorf("beside %d servers it got %d of %d units with %d copies", servers, got, units, copies)
			}
		}
	}
}

// One reader is as slow as the server that leads the most units of a group.
func TestTwelveServersEachLeadOneUnitOfAGroup(t *testing.T) {
	for copies := 2; copies <= 3; copies++ {
		f, r := newFixture(t, 3, 12, 0), rand.New(rand.NewPCG(1, 1))
		for i := range 50 {
			f.must(create(fmt.Sprint("odd", i), 1+r.IntN(5)))
			for group := range slices.Chunk(f.createDefault(fmt.Sprint("v", i), 3*384<<30, copies), 12) {
				leaders := map[cluster.NodeID]bool{}
				for _, u := range group {
					leaders[u.Primary] = true
				}
				if len(leaders) != 12 {
					t.Fatalf("with %d copies, %d servers lead the group of unit %s", copies, len(leaders), group[0].ID)
				}
			}
		}
	}
}

func TestAUnitIsPromisedOnlyWhatItsVolumeReaches(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	f.must(Command{CreateVolume: &CreateVolume{Name: "v", Size: 1 << 30, UnitSize: cluster.MaxUnitSize}})
	f.must(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: 5 << 30}})
	restored := New()
	if err := restored.Restore(f.Snapshot()); err != nil || f.Load(1).Bytes != 5<<30 || restored.Load(1) != f.Load(1) {
		t.Errorf("got %+v, and from a snapshot %+v, %v", f.Load(1), restored.Load(1), err)
	}
}

func BenchmarkPlacingAVastVolume(b *testing.B) {
	f := newFixture(b, 20, 400, 0)
	c := create("vast", 70_000)
	for b.Loop() {
		f.NewAllocator(nil).Place(&c)
	}
}
