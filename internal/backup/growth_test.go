package backup

import (
	"maps"
	"testing"

	"causeway/internal/cluster"
)

func TestGrowthIsWhatARestoreAddsToEachUnit(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	b := r.create(v.write(0, 8).write(perSegment/2-1, 3))
	begun := newImage()
	begun.words[1], begun.words[2*perSegment] = 7, 7 // one block will be overwritten, and the other freed
	got, err := r.Growth(t.Context(), b, begun, cluster.Layout{UnitSize: segmentSize / 2})
	r.must(err)
	if want := map[int]int64{0: 8 * block, 1: 2 * block, 4: -block}; !maps.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
