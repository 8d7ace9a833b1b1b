package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const tib = 1 << 40

// servers are empty, with so many disks on each machine of some racks.
func servers(racks, machines, disks int) (all []Server) {
	for i := range racks * machines * disks {
		node := cluster.Node{ID: cluster.NodeID(i + 1)}
		node.Rack, node.MachineName = fmt.Sprint("r", i%racks), fmt.Sprint("m", i/racks%machines)
		all = append(all, Server{Node: node, Takes: true, Status: &wire.Status{Capacity: 8 * tib, Shards: &wire.ShardReport{}}})
	}
	return all
}

func fleetOf(all []Server) *Fleet {
	f := &Fleet{Settings: cluster.DefaultSettings(), Clock: time.Hour, Gateways: 100}
	for _, s := range all {
		f.Add(s)
	}
	return f
}

// archived returns full sets that are checked, and counts them as used.
func archived(t testing.TB, all []Server, c cluster.Code, count int) (inputs []Input) {
	sets, err := fleetOf(all).Place(c, slices.Repeat([]Load{{Data: c.SetSize()}}, count))
	if err != nil {
		t.Fatal(err)
	}
	for i, set := range sets {
		set.ID, set.Digests, set.Checked = cluster.SetOf(1, i), make([]cluster.Digest, c.Shards()), true
		for _, id := range set.Servers {
			all[id-1].Status.Used += set.Room()
		}
		inputs = append(inputs, Input{Set: set})
	}
	return inputs
}

func TestShardsAreSpreadOverMachinesAndRacks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		racks, machines, c := 2+random.IntN(12), 1+random.IntN(5), cluster.Codes[random.IntN(2)]
		all := servers(racks, machines, 1+random.IntN(3))
		f := fleetOf(all)
		sets, err := f.Place(c, slices.Repeat([]Load{{Data: c.SetSize()}}, 100))
		if fits := racks*min(machines, cluster.Parity) >= c.Shards(); fits != (err == nil) {
			t.Fatalf("%v on %d racks of %d machines: %v", c, racks, machines, err)
		}
		for _, set := range sets {
			onMachine, inRack := map[cluster.Machine]int{}, map[string]int{}
			for _, id := range set.Servers {
				s := all[id-1]
				onMachine[s.Machine()]++
				if inRack[s.Rack]++; onMachine[s.Machine()] > 1 || inRack[s.Rack] > (c.Shards()+racks-1)/racks {
					t.Fatalf("%v on %d racks of %d machines went to %v", c, racks, machines, set.Servers)
				}
			}
		}
	}
}

func TestAnArchiveIsGivenNoRoomThatAnotherIsPromised(t *testing.T) {
	all, c := servers(3, 3, 1), cluster.Code(6)
	data := slices.Repeat([]Load{{Data: c.SetSize()}}, 200) // 78% of each disk
	first, err := fleetOf(all).Place(c, data)
	if err != nil {
		t.Fatal(err)
	}
	f := fleetOf(all)
	f.Reserve(first)
	if _, err := f.Place(c, data[:20]); err == nil || !strings.Contains(err.Error(), "needs about 5.6 TiB") {
		t.Errorf("the second was answered %v", err)
	}
}

func TestSilenceIsNoShard(t *testing.T) {
	all := servers(4, 3, 1)
	set := archived(t, all, 8, 1)[0].Set
	set.Dated = 5
	for _, s := range all {
		s.Status.Shards.AsOf = 5
	}
	of := func(shard int) *Server { return &all[set.Servers[shard]-1] }
	of(0).Status, of(1).Status.Shards, of(2).Status.Shards.AsOf, of(3).Status.DiskHung = nil, nil, 4, true
	of(4).Status.Shards.Truncated, of(4).Status.Shards.Lacking = true, []cluster.UnitID{1}
	of(5).Status.Shards.Damaged, of(6).Status.Shards.Lacking = []cluster.UnitID{set.ID.Shard(5)}, []cluster.UnitID{set.ID.Shard(6)}
	of(7).DiskLost = true
	if h := fleetOf(all).Health(set); h != (Health{Whole: 3, Damaged: 1, Lacking: 1, Away: 5, Gone: 1}) || h.Spare() != -5 {
		t.Errorf("the health is %v", h)
	}
}

func TestRepairsTakeTheSetsWithLeastToSpareFirstAndKeepToTheBudgets(t *testing.T) {
	all := servers(6, 4, 1)
	sets := archived(t, all, 8, 300)
	for i := range 3 {
		all[i].DiskLost, all[i].Takes = true, false
	}
	f := fleetOf(all)
	p := f.Plan(sets)
	least, parties := 0, map[cluster.NodeID]int{}
	for _, c := range p.Changes {
		set := sets[c.Set.Index()].Set
		spare := f.Health(set).Spare()
		if spare < least || len(c.Start) != cluster.Parity-spare {
			t.Fatalf("after a set with %d to spare, one with %d starts %v", least, spare, c.Start)
		}
		least = spare
		for _, id := range set.Servers {
			if parties[id]++; parties[id] > f.Settings.MovesServer && !all[id-1].DiskLost {
				t.Fatalf("server %d is a source of too many", id)
			}
		}
	}
	worst := slices.MinFunc(sets, func(a, b Input) int { return f.Health(a.Set).Spare() - f.Health(b.Set).Spare() })
	if len(p.Changes) < f.Settings.MovesServer || f.Health(sets[p.Changes[0].Set.Index()].Set) != f.Health(worst.Set) {
		t.Errorf("%d repairs start, or the first is not the worst", len(p.Changes))
	}
}

func TestUnitsMoveBeforeShardsUnlessThoseHaveNothingToSpare(t *testing.T) {
	for lost, starts := range map[int]bool{2: false, 3: true} {
		all := servers(5, 3, 1)
		sets := archived(t, all, 8, 1)
		for i := range all {
			all[i].UnitMoves = cluster.DefaultSettings().MovesServer
		}
		for _, id := range sets[0].Set.Servers[:lost] {
			all[id-1].DiskLost, all[id-1].Takes = true, false
		}
		if p := fleetOf(all).Plan(sets); len(p.Changes) > 0 != starts {
			t.Errorf("with %d lost, the changes are %v", lost, p.Changes)
		}
	}
}

func TestAShunnedServerGivesUpItsShardsAfterItsUnits(t *testing.T) {
	all := servers(5, 3, 1)
	sets := archived(t, all, 8, 1)
	s := &all[sets[0].Set.Servers[4]-1]
	s.Shunned, s.Takes, s.Failing, s.Units = true, false, time.Hour, 1
	if p := fleetOf(all).Plan(sets); len(p.Changes) > 0 {
		t.Errorf("beside a unit, it gives up %v", p.Changes)
	}
	s.Units = 0
	p := fleetOf(all).Plan(sets)
	if len(p.Changes) != 1 || p.Changes[0].Start[0].Cause != cluster.ShardEvacuate {
		t.Fatalf("it gives up %v", p.Changes)
	}
	sets[0].Set.Moves, s.Shunned = p.Changes[0].Start, false
	if p := fleetOf(all).Plan(sets); len(p.Changes) != 1 || !slices.Equal(p.Changes[0].Cancel, []int{4}) {
		t.Errorf("once the verdict is lifted, the changes are %v", p.Changes)
	}
}

func TestARebalanceFillsNewServersAndEnds(t *testing.T) {
	all := servers(4, 6, 1)
	sets := archived(t, all[:16], 8, 240)
	if p := fleetOf(all).Plan(sets); !p.Uneven || len(p.Changes) > 0 {
		t.Fatalf("before it is asked for, %d shards move", len(p.Changes))
	}
	moves := 0
	for uneven := true; uneven && moves < 2000; {
		f := fleetOf(all)
		f.Rebalancing = true
		p := f.Plan(sets)
		for _, c := range p.Changes {
			set, m := sets[c.Set.Index()].Set, c.Start[0]
			all[set.Servers[m.Shard]-1].Status.Used -= set.Room()
			all[m.Server-1].Status.Used += set.Room()
			set.Servers[m.Shard] = m.Server
			moves++
		}
		uneven = p.Uneven
	}
	used := func(a, b Server) int { return int((a.Status.Used - b.Status.Used) >> 30) }
	gap := float64(slices.MaxFunc(all, used).Status.Used-slices.MinFunc(all, used).Status.Used) / (8 * tib)
	if gap > unevenBy+0.03 || moves > 240*11/3 {
		t.Errorf("after %d moves the servers differ by %.0f%%", moves, 100*gap)
	}
}

// BenchmarkPlan is of 10 PB on 1,600 disks, with a rack lost.
func BenchmarkPlan(b *testing.B) {
	all := servers(20, 20, 4)
	for i := range all {
		all[i].Status.Capacity = 12 * tib
	}
	sets := archived(b, all, 8, 36_000)
	for _, lost := range []bool{false, true} {
		for i := 0; i < len(all); i += 20 {
			all[i].DiskLost, all[i].Takes = lost, !lost
		}
		b.Run(fmt.Sprint("rack lost=", lost), func(b *testing.B) {
			for b.Loop() {
				fleetOf(all).Plan(sets)
			}
		})
	}
}
