package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// deal hands out a volume's cells one by one, as the manual describes it, with no arithmetic in common with Layout.
func deal(l Layout, cells int, cell int64) (places []Extent) {
	filled := map[int]int64{}
	for first, unit := 0, 0; len(places) < cells; {
		places = append(places, Extent{unit, filled[unit], cell})
		filled[unit] += cell
		switch last := unit == first+max(l.Width, 1)-1; {
		case last && filled[unit] == l.UnitSize:
			first, unit = unit+1, unit+1
		case l.Run == 0 || filled[unit]%l.Run != 0:
		case last:
			unit = first
		default:
			unit++
		}
	}
	return places
}

func TestALayoutAgreesWithDealingByHand(t *testing.T) {
	const cell = ChunkSize / 4
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		l := Layout{UnitSize: (1 + r.Int64N(9)) * cell}
		if r.IntN(4) > 0 {
			l.Stripe = Stripe{Run: (1 + r.Int64N(3)) * ChunkSize, Width: 2 + r.IntN(4)}
			l.UnitSize = (1 + r.Int64N(3)) * l.Run
		}
		places := deal(l, 1+r.IntN(400), cell)
		from, size := r.IntN(len(places)), int64(len(places))*cell
		var want []Extent
		used := map[int]int64{}
		for i, p := range places {
			within := r.Int64N(cell)
			at := int64(i)*cell + within
			if got := l.Locate(at); got.Unit != p.Unit || got.Offset != p.Offset+within || l.VolumeOffset(got.Unit, got.Offset) != at {
				t.Fatalf("%+v: byte %d is at %+v, want in %+v", l, at, got, p)
			}
			used[p.Unit] += cell
			switch seen := slices.IndexFunc(want, func(e Extent) bool { return e.Unit == p.Unit }); {
			case i < from:
			case seen < 0:
				want = append(want, p)
			default:
				want[seen].Length += cell
			}
		}
		if got := slices.Collect(l.Extents(int64(from)*cell, size-int64(from)*cell)); !slices.Equal(got, want) {
			t.Fatalf("%+v: cells %d to %d are %v, want %v", l, from, len(places), got, want)
		}
		for unit := range len(used) + 7 {
			if got := l.Below(unit, size); got != used[unit] {
				t.Fatalf("%+v: %d bytes use %d of unit %d, want %d", l, size, got, unit, used[unit])
			}
		}
		if !l.Valid() || l.Units(size) != len(used) {
			t.Fatalf("%+v: valid %t, %d units for %d bytes, want %d", l, l.Valid(), l.Units(size), size, len(used))
		}
	}
}

func TestMalformedLayoutsAreNotValid(t *testing.T) {
	const m = ChunkSize
	for _, l := range []Layout{{}, {UnitSize: 1}, {UnitSize: 2 * MaxUnitSize}, {m, Stripe{0, 2}}, {m, Stripe{m, 0}}, {m, Stripe{m, 1}},
		{m, Stripe{m / 2, 2}}, {3 * m, Stripe{2 * m, 2}}, {m, Stripe{-m, 2}}, {m, Stripe{m, MaxStripeWidth + 1}}} {
		if l.Valid() {
			t.Errorf("%+v is valid", l)
		}
	}
}
