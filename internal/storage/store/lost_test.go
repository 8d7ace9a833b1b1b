package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

func lostChunk(number int64) Op {
	return Op{Kind: SetChunk, Unit: 1, Offset: number * chunkSize, Version: 1, Bad: fullMask}
}

// A restart in format 4 forgets which blocks are lost, so after one a write there counts as an overwrite.
func TestSmallWritesOntoLostBlocksOutlastLargeOnes(t *testing.T) {
	for _, restart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := disk.NewMem(1)
			s := open(t, m, Options{})
			var small []Op
			for i := range int64(3 * stripes * reachStep / chunkSize) {
				do(t, s, lostChunk(i))
				small = append(small, write(1, i*chunkSize, 1, uint64(i+2)))
			}
			if restart {
				must(t, s.Close())
				s = open(t, m, Options{})
			}
			do(t, s, small...)
			time.Sleep(2 * heldTime)
			for i := range int64(stripes) {
				do(t, s, write(1, i*chunkSize+blockSize, 2*maxHeldWrite, 1<<16))
			}
			must(t, s.Close())
			s = open(t, m, Options{})
			for _, op := range small {
				holds(t, s, op)
			}
		})
	}
}

func TestBadBlocksTakeRoomOnlyOnceTheyAreWritten(t *testing.T) {
	for name, c := range map[string]struct {
		level cluster.Level
		since cluster.Head
	}{"lost": {level: cluster.NewestLevel}, "missing, in format 4": {6, cluster.Head{Seq: 1}}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, o := disk.NewMem(1), Options{Capacity: 4 * chunkSize}
				s := open(t, m, o)
				s.Allow(c.level)
				for i := range int64(8) {
					op := lostChunk(i)
					op.Head = c.since
					do(t, s, op, write(1, i*chunkSize, 1, 2))
				}
				must(t, s.Close())
				s = open(t, m, o)
				if used := s.Usage().Used; used != 8*blockSize {
					t.Errorf("eight blocks count as %d bytes", used)
				}
				for i := range int64(4) {
					err := try(s, write(1, i*chunkSize, ChunkBlocks, 3))
					if errors.Is(err, ErrNoSpace) != (i == 3) {
						t.Errorf("filling chunk %d gave %v", i, err)
					}
				}
			})
		})
	}
}
