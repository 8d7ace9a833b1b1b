package server

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

func TestContentCountsOnlyIfItIsAlikeAndItsChecksumsAreNot(t *testing.T) {
	type block struct{ recorded, found uint32 }
	for name, c := range map[string]struct {
		copies []block
		want   uint32
	}{
		"rotten checksums":           {[]block{{1, 7}, {2, 7}}, 7},
		"zeroed checksums":           {[]block{{0, 7}, {0, 7}}, 7},
		"a write that both dropped":  {[]block{{1, 7}, {1, 7}}, 0},
		"two sound checksums of 3":   {[]block{{1, 7}, {2, 7}, {2, 7}}, 0},
		"other bytes":                {[]block{{1, 7}, {2, 8}}, 0},
		"a partner that cannot read": {[]block{{1, 7}, {2, 0}}, 0},
		"an only copy":               {[]block{{1, 7}}, 0},
	} {
		own := store.CorruptError{Sums: &store.Sums{c.copies[0].recorded}, Found: &store.Sums{c.copies[0].found}}
		var answers []wire.Inspected
		for _, b := range c.copies[1:] {
			answers = append(answers, wire.Inspected{Sums: &[store.ChunkBlocks]uint32{b.recorded}, Found: &[store.ChunkBlocks]uint32{b.found}})
		}
		got := sumAt((*[store.ChunkBlocks]uint32)(agreedContent(&own, answers)), 0)
		if got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
