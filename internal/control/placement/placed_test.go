package placement

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"causeway/internal/cluster"
)

func TestTheLogStoresTheLeadersChoiceOnlyIfItIsSound(t *testing.T) {
	f := newFixture(t, 3, 6, 1)
	f.must(Command{Drain: &Switch{"s6", true}})
	c := create("v", 1)
	c.Request = 1
	for _, placed := range [][][]cluster.NodeID{{}, {{1}}, {{1, 2, 3}}, {{1, 1}}, {{1, 4}}, {{1, 6}}, {{1, 7}}, {{1, 0}}, {{1, 99}}, {{1, 2}, {1, 2}}} {
		c.Placed = placed
		f.refuse(c, "try again")
	}
	c.Placed = [][]cluster.NodeID{{5, 3}}
	if got := f.UnitsOf(f.must(c).Volume.ID)[0].Copies(); !slices.Equal(got, c.Placed[0]) {
		t.Errorf("the copies are on %v", got)
	}
}

func TestAChoiceFromBeforeAGrowthIsRefused(t *testing.T) {
	f := newFixture(t, 3, 6, 1)
	f.must(create("v", 1))
	early := f.placed(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: 4 << 30}})
	f.must(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: 2 << 30}})
	if err := f.do(*early).Err; !errors.Is(err, ErrPlacedTooEarly) {
		t.Errorf("got %v", err)
	}
}

func TestThreeCopiesAreSpreadEvenly(t *testing.T) {
	for _, c := range []struct{ racks, servers, units int }{{3, 6, 96}, {4, 8, 64}, {4, 30, 3000}, {20, 400, 1200}, {20, 400, 30_000}} {
		f := newFixture(t, c.racks, c.servers, 0)
		command := create("a", c.units)
		command.CreateVolume.Copies = 3
		f.must(command)
		var copies, leads, partners []int
		for _, n := range f.Nodes() {
			copies, leads = append(copies, f.Load(n.ID).Copies), append(leads, f.Load(n.ID).Primaries)
			partners = append(partners, len(f.Partners(n.ID)))
		}
		got := fmt.Sprintf("%+v: %d to %d copies, %d to %d leads, %d to %d partners", c,
			slices.Min(copies), slices.Max(copies), slices.Min(leads), slices.Max(leads), slices.Min(partners), slices.Max(partners))
		t.Log(got)
		if slices.Max(copies)-slices.Min(copies) > 2+slices.Min(copies)/10 || slices.Max(leads)-slices.Min(leads) > 3+slices.Min(leads)/10 ||
			slices.Max(partners) > 2*Partnerships || f.Check() != nil {
			t.Error(got)
		}
	}
}
