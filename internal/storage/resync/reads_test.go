package resync

import (
	"math/rand/v2"
	"testing"

	"causeway/internal/storage/store"
)

func TestAChunkPaysForFewReadsThatCoverItsChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for changes := range 200 {
		var needed store.Mask
		for range changes {
			needed.Set(random.IntN(store.ChunkBlocks))
		}
		read, reads := toRead(needed), 0
		for range read.Runs() {
			reads++
		}
		if !needed.Without(read).Empty() || reads > mostReads || CostOf(needed) < sizeOf(read) {
			t.Errorf("%x is read as %x, in %d reads, at a cost of %d", needed, read, reads, CostOf(needed))
		}
		if changes <= mostReads && read.Count() > changes*(1+smallGap) {
			t.Errorf("%d blocks are read for %d", read.Count(), changes)
		}
	}
}
