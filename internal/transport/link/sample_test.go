package link_test

import (
	"slices"
	"testing"

	"causeway/internal/transport/link"
)

func TestEverySampleOfARowSpansRacks(t *testing.T) {
	simulate(t, 1, 400, func(t *testing.T, f *fleet) {
		f.nodes["g1"].Monitor(f.servers)
		racks := f.nodes["g1"].RacksInTurn()
		twoLaps := slices.Concat(racks, racks)
		for i := range f.servers {
			sample := slices.Clone(twoLaps[i : i+link.SampleSize])
			if len(slices.Compact(sample)) == 1 {
				t.Fatalf("the sample from visit %d lies within %s", i, sample[0])
			}
		}
	})
}
