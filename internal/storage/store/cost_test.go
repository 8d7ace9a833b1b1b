package store

import (
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
)

func TestADiskWithNoFreeByteMergesATrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTimeline(t, 1)
		do(t, l.s, beginClone, trimOfClone(0, 16*gib)) // an index whose reserve exceeds the ballast
		l.snapshot()
		l.change(0, ChunkBlocks, 1<<16)
		l.snapshot()
		l.change(0, ChunkBlocks, holeTag)
		settle()
		l.disk.SetCapacity(l.disk.Used())
		settle()
		l.delete(2, never)
		if used := l.s.Usage().Used; used >= chunkSize {
			t.Errorf("%d bytes are still in use", used)
		}
	})
}

func TestBlankChunksThatAreCopiedInFormat4CountAsWhatTheyTake(t *testing.T) {
	const chunks = 512
	for _, capacity := range []int64{chunkSize, blockSize} { // a resync must end on a server that is full, too
		s := open(t, disk.NewMem(1), Options{Capacity: capacity})
		for i := range int64(chunks) {
			do(t, s, blankChunk(layerChunks+i, 7))
		}
		if used := s.Usage().Used; used > chunks*blockSize/10 {
			t.Errorf("they count as %d bytes", used)
		}
	}
}

func TestNoTrimOfAFlattenedCloneCountsAsGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openNewest(t, disk.NewMem(1))
		do(t, s, beginClone, trimOfClone(0, gib))
		for _, length := range []int64{blockSize, chunkSize} {
			filled, inherited := s.Growth(trimOfClone(chunkSize, length)), s.Growth(trimOfClone(gib, length))
			if filled > 0 || inherited <= 0 {
				t.Errorf("a trim of %d bytes grows a filled range by %d, and an inherited one by %d", length, filled, inherited)
			}
		}
	})
}
