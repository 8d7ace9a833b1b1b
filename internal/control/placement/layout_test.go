package placement

import (
	"math"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

func layoutOf(unitSize, run int64, width int) cluster.Layout {
	return cluster.Layout{UnitSize: unitSize, Stripe: cluster.Stripe{Run: run, Width: width}}
}

func TestChooseLayout(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for _, c := range []struct {
		capacity, size int64
		asked, want    cluster.Layout
		refusal        string
	}{
		{size: 768 * gib, want: layoutOf(32*gib, mib, 12)},
		{size: 24 * gib, want: layoutOf(2*gib, mib, 12)},
		{size: 192 * mib, want: layoutOf(16*mib, mib, 12)},
		{size: 191 * mib, want: layoutOf(16*mib, 0, 0)},
		{size: 768 << 40, want: layoutOf(128*gib, mib, 12)},
		{size: math.MaxInt64, asked: layoutOf(0, NoStripe, 0), want: layoutOf(2<<40, 0, 0)},
		{capacity: gib, size: 3 * gib, want: layoutOf(32*mib, mib, 12)},
		{size: 20e12, asked: layoutOf(0, NoStripe, 0), want: layoutOf(32*gib, 0, 0)},
		{size: 20e12, asked: layoutOf(2<<40, 0, 0), want: layoutOf(2<<40, 0, 0)},
		{size: gib, asked: layoutOf(10*mib, 4*mib, 0), want: layoutOf(12*mib, 4*mib, 12)},
		{size: gib, asked: layoutOf(2<<40, 3*mib, 2), want: layoutOf(2<<40-2*mib, 3*mib, 2)},
		{size: gib, asked: layoutOf(0, 4e6, 0), refusal: "whole number of MiB"},
		{size: gib, asked: layoutOf(0, -mib, 0), refusal: "whole number of MiB"},
		{size: gib, asked: layoutOf(0, mib, 1), refusal: "from 2 to 64"},
		{size: gib, asked: layoutOf(0, NoStripe, 4), refusal: "without stripes"},
		{size: gib, asked: layoutOf(3<<40, mib, 0), refusal: "at most 2.0 TiB"},
	} {
		f := newFixture(t, 2, 2, 0)
		for _, n := range f.Nodes() {
			n.Capacity = c.capacity
		}
		got, err := f.ChooseLayout(c.size, c.asked)
		refused := err != nil && c.refusal != "" && strings.Contains(err.Error(), c.refusal)
		if !refused && (err != nil || got != c.want || !got.Valid()) {
			t.Errorf("%+v: got %+v, %v", c, got, err)
		}
	}
}

func TestARiskSpansAllOfAUnitsRuns(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	stripe := cluster.Stripe{Run: 1 << 20, Width: 3}
	f.refuse(Command{CreateVolume: &CreateVolume{Name: "v", Size: 20 << 20, UnitSize: 4096, Stripe: stripe}}, "cannot have a stripe")
	v := f.must(Command{CreateVolume: &CreateVolume{Name: "v", Size: 20 << 20, UnitSize: 4 << 20, Stripe: stripe}}).Volume
	for i, want := range [][2]int64{{0, 10}, {1, 11}, {2, 12}, {12, 19}, {13, 20}, {14, 18}} {
		r := f.risk(f.UnitsOf(v.ID)[i], fact.Fact{})
		if r.Offset != want[0]<<20 || r.Offset+r.Length != want[1]<<20 || r.fact().Kind != fact.RunsAtRisk {
			t.Errorf("unit %d risks %+v, want MiB %v", i, r, want)
		}
	}
}
