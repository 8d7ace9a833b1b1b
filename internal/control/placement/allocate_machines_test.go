package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/bays"
)

func newFixtureOf(t testing.TB, l bays.Layout) *fixture {
	f := newFixture(t, l.Racks, 0, 0)
	for i := range l.Servers {
		rack, machine := l.Place(i)
		c := f.start(fmt.Sprint("s", i+1), rack)
		c.Join.MachineName = machine
		f.must(c)
	}
	return f
}

// One reader is as slow as the port that leads the most units of a group.
func TestAGroupIsSpreadOverMachines(t *testing.T) {
	for _, l := range []bays.Layout{{Servers: 12, Racks: 3, Disks: 4}, {Servers: 48, Racks: 3, Disks: 8}, {Servers: 96, Racks: 4, Disks: 8}} {
		for copies := 2; copies <= 3; copies++ {
			f, r := newFixtureOf(t, l), rand.New(rand.NewPCG(1, 1))
			mostOnMachine, mostOnServer := 0, 0
			for i := range 50 {
				f.must(create(fmt.Sprint("odd", i), 1+r.IntN(5)))
				for group := range slices.Chunk(f.createDefault(fmt.Sprint("v", i), 3*384<<30, copies), 12) {
					machines, servers := map[cluster.Machine]int{}, map[cluster.NodeID]int{}
					for _, u := range group {
						machine := f.Node(u.Primary).Machine()
						machines[machine]++
						servers[u.Primary]++
						mostOnMachine, mostOnServer = max(mostOnMachine, machines[machine]), max(mostOnServer, servers[u.Primary])
					}
				}
			}
			if share := 12 * l.Disks / l.Servers; mostOnMachine > share || mostOnServer > 1 {
				t.Errorf("%+v, %d copies: a machine leads %d units of a group, and a server %d", l, copies, mostOnMachine, mostOnServer)
			}
		}
	}
}

// A rebuild is as slow as the port that sends the most of it.
func TestPartnersAreSpreadOverMachines(t *testing.T) {
	l := bays.Layout{Servers: 320, Racks: 10, Disks: 8}
	f, r := newFixtureOf(t, l), rand.New(rand.NewPCG(1, 1))
	forServer, forMachine, total := map[[2]string]float64{}, map[[2]string]float64{}, 0.0
	for total < float64(l.Servers)*6e12 {
		for _, u := range f.createDefault(fmt.Sprint("v", f.Counts().Units), int64(2e10*math.Pow(1000, r.Float64())), 2) {
			for _, id := range u.Copies() {
				dead, sender, bytes := f.Node(id), f.Node(u.Other(id)).MachineName, float64(u.Promised())
				forServer[[2]string{dead.Name, sender}] += bytes
				forMachine[[2]string{dead.MachineName, sender}] += bytes
				total += bytes
			}
		}
	}
	mean := total / float64(l.Servers)
	fullest := slices.MaxFunc(f.Nodes(), func(a, b *Node) int { return int(f.Load(a.ID).Bytes - f.Load(b.ID).Bytes) })
	fill := float64(f.Load(fullest.ID).Bytes) / mean
	ofServer := slices.Max(slices.Collect(maps.Values(forServer))) / mean
	ofMachine := slices.Max(slices.Collect(maps.Values(forMachine))) / mean / float64(l.Disks)
	got := fmt.Sprintf("one machine would send %.3f of a server and %.3f of a machine; the fullest server has %.3f of the mean",
		ofServer, ofMachine, fill)
	t.Log(got)
	if ofServer > 3.0/Partnerships || ofMachine > 2.0/Partnerships || fill > 1.1 {
		t.Error(got)
	}
}

func TestPartnersAreSpreadOverTheDisksOfFewMachines(t *testing.T) {
	f := newFixtureOf(t, bays.Layout{Servers: 24, Racks: 3, Disks: 8})
	shared := map[[2]cluster.NodeID]int{}
	for i := range 160 {
		for _, u := range f.createDefault(fmt.Sprint("v", i), 384<<30, 2) {
			shared[[2]cluster.NodeID{slices.Min(u.Copies()), slices.Max(u.Copies())}]++
		}
	}
	most := slices.Max(slices.Collect(maps.Values(shared)))
	t.Logf("two servers share up to %d units, where 10 would be even", most)
	if most > 20 {
		t.Fail()
	}
}

func TestAMachineIsDrainedWholeOrNotAtAll(t *testing.T) {
	f := newFixtureOf(t, bays.Layout{Servers: 4, Racks: 2, Disks: 2})
	f.must(create("v", 4))
	drain := Command{DrainAll: &DrainAll{Servers: []string{"s1", "s3"}, On: true}}
	f.refuse(drain, "nowhere to go")
	f.must(f.start("s5", "r1"))
	f.must(drain)
	if !f.Named("s1").Draining || !f.Named("s3").Draining {
		t.Error("a server is not draining")
	}
}
