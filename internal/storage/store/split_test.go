package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

func isSplit(s *Store, chunk int64) bool { return s.index.lookup(1, chunk).split != nil }

func dataPages(m *disk.Mem) (pages int) {
	for stripe := range stripes {
		pages += len(m.Written(dataName(stripe)))
	}
	return pages
}

// splitStore has one chunk, whose second quarter has been redirected by the op that it returns.
func splitStore(t *testing.T) (*disk.Mem, *Store, Op) {
	m := disk.NewMem(1)
	s, op := open(t, m, Options{}), write(1, minStaged, stagedBlocks, 2<<16)
	do(t, s, write(1, 0, ChunkBlocks, 1<<16))
	do(t, s, op)
	if !isSplit(s, 0) {
		t.Fatal("the overwrite was not redirected")
	}
	return m, s, op
}

func TestAStreamOfOverwritesIsWrittenOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 8
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		for i := range int64(chunks) {
			do(t, s, write(1, i*chunkSize, ChunkBlocks, 2))
		}
		var staged atomic.Int64
		m.DelayWriteSyncs(func(name string) { staged.Add(int64(bit(strings.HasPrefix(name, "data-")))) })
		var ops []Op
		for off := int64(0); off < chunks*chunkSize; off += minStaged {
			ops = append(ops, write(1, off, stagedBlocks, uint64(off+3)<<16))
			do(t, s, ops[len(ops)-1])
		}
		time.Sleep(3 * spareTime)
		if n := journalled(t, m); n >= minStaged || staged.Load() != int64(len(ops)) {
			t.Errorf("%d overwrites made %d staged writes, and the journal took %d bytes", len(ops), staged.Load(), n)
		}
		if pages := dataPages(m); pages != chunks*ChunkBlocks {
			t.Errorf("%d blocks take %d pages", chunks*ChunkBlocks, pages)
		}
		after := open(t, m.Crash(), Options{})
		for _, op := range ops {
			holds(t, after, op)
		}
	})
}

func TestAChunkThatAStartFindsSplitIsJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		do(t, s, Op{Kind: Zero, Unit: 1, Offset: op.Offset, Length: blockSize, Version: 3})
		crashed := m.Crash()
		must(t, s.Close())
		for _, m := range []*disk.Mem{m, crashed} {
			after := open(t, m, Options{})
			time.Sleep(joinAfter + 3*spareTime)
			if pages := dataPages(m); isSplit(after, 0) || pages != ChunkBlocks-1 {
				t.Errorf("the chunk still takes %d pages", pages)
			}
			holds(t, after, write(1, op.Offset+blockSize, stagedBlocks-1, 2<<16+1))
		}
	})
}

func TestSplitChunksAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, disk.NewMem(1), Options{})
		for i := range int64(maxSplit + 1) {
			do(t, s, write(1, i*chunkSize, ChunkBlocks, 2))
			do(t, s, write(1, i*chunkSize, stagedBlocks, 3))
			if isSplit(s, i) != (i < maxSplit) {
				t.Fatalf("chunk %d is split: %v", i, isSplit(s, i))
			}
		}
	})
}

// The slot that stays still has the old blocks, and checksums that fit them.
func TestAReadAtAnyStepOfAJoinIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		do(t, s, Op{Kind: Zero, Unit: 1, Offset: op.Offset + blockSize, Length: blockSize, Version: 3}) // so that it is journalled
		m.Observe(func() {
			got := make([]byte, blockSize)
			if err := s.Read(1, op.Offset, got); err != nil || !bytes.Equal(got, op.Data.B[:blockSize]) {
				t.Errorf("the read gave tag %#x, and %v", le.Uint64(got), err)
			}
		})
		time.Sleep(2 * joinAfter)
		m.Observe(nil)
		if isSplit(s, 0) {
			t.Error("the chunk was not joined")
		}
	})
}

// delayOneRead makes the next read of a data file take so long.
func delayOneRead(m *disk.Mem, by time.Duration) {
	var begun atomic.Bool
	m.InterceptReads(func(name string, _, _ int64) error {
		if strings.HasPrefix(name, "data-") && !begun.Swap(true) {
			time.Sleep(by)
		}
		return nil
	})
}

func TestAReadThatAJoinOvertakesIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		delayOneRead(m, time.Minute)
		holds(t, s, op)

		do(t, s, op)
		delayOneRead(m, joinAfter+3*joinLook) // the freed slot still has the blocks then
		miss, missed := s.Miss(1, op.Offset, minStaged)
		if !missed {
			t.Fatal("the blocks are cached")
		}
		believed := make(chan bool)
		miss.Fetch(func(_ buf.Buf, ok bool) { believed <- ok })
		if <-believed {
			t.Error("a fetch believed a slot that had been freed")
		}
	})
}

func TestAJoinUndoesNoWriteThatCameWhileItRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		delayOneRead(m, heldTime/2)
		time.Sleep(joinAfter + 2*joinLook)
		later := write(1, op.Offset, 1, 3<<16)
		do(t, s, later)
		time.Sleep(2 * joinAfter)
		holds(t, s, later)
		if isSplit(s, 0) {
			t.Error("the chunk was not joined")
		}
	})
}

func TestABadBlockPutsAJoinOffUntilItIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		second := s.index.lookup(1, 0).split.slot
		m.FlipBit(dataName(int(second%stripes)), second.offset(stagedBlocks))
		time.Sleep(2 * joinAfter)
		err := s.Read(1, 0, make([]byte, chunkSize))
		if bad, _ := errors.AsType[*CorruptError](err); bad == nil || bad.Blocks != Span(stagedBlocks, 1) {
			t.Fatalf("the read gave %v", err)
		}
		do(t, s, Op{Kind: Repair, Unit: 1, Offset: op.Offset, Data: op.Data.Slice(0, blockSize)})
		time.Sleep(2 * joinRetry)
		holds(t, s, op)
		if isSplit(s, 0) {
			t.Error("the chunk was not joined")
		}
	})
}

func TestARelinkedChunkIsStillJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s, op := splitStore(t)
		do(t, s, Op{Kind: Relink, Unit: 1, To: 1, Version: 3})
		time.Sleep(2 * joinAfter)
		op.Offset += layerChunks * chunkSize
		holds(t, s, op)
		if isSplit(s, layerChunks) {
			t.Error("the chunk was not joined")
		}
	})
}

func TestAJoinGivesBackTheRoomOfTrimmedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		do(t, s, write(1, 0, stagedBlocks, 3<<16))
		do(t, s, Op{Kind: Zero, Unit: 1, Length: minStaged, Version: 4}) // what is left to copy is one large run
		time.Sleep(joinAfter + 3*spareTime)
		if pages := dataPages(m); pages != ChunkBlocks-stagedBlocks {
			t.Errorf("%d blocks take %d pages", ChunkBlocks-stagedBlocks, pages)
		}
		holds(t, open(t, m.Crash(), Options{}), op)
	})
}

func TestAFullDiskGetsBackWhatASplitBorrowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		m.SetCapacity(m.Used())
		time.Sleep(joinAfter + 3*spareTime)
		if pages := dataPages(m); pages != ChunkBlocks {
			t.Errorf("%d blocks take %d pages", ChunkBlocks, pages)
		}
		holds(t, s, op)
	})
}

// TestReadsBetweenOpsOnSplitChunks reads in every way, on a slow disk, while joins run and the disk fills and empties.
func TestReadsBetweenOpsOnSplitChunks(t *testing.T) {
	for seed := range *seeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { readBetweenOps(t, seed) })
		})
	}
}

func readBetweenOps(t *testing.T, seed uint64) {
	m, ops := disk.NewMem(seed), opSource{Rand: rand.New(rand.NewPCG(seed, 1)), layered: true, overwriting: true}
	s := open(t, m, Options{})
	m.SetLatency(joinLook / 3)
	m.InterceptReads(func(string, int64, int64) error { time.Sleep(joinLook / 3); return nil })
	var want *modelUnit
	for range 300 {
		op := ops.next(1)
		if err := try(s, op); !errors.Is(err, ErrNoSpace) {
			must(t, err)
			want = want.after(op)
		}
		if ops.IntN(30) == 0 {
			m.SetCapacity(m.Used() + 8<<20<<(10*ops.IntN(2)))
		}
		if ops.IntN(6) != 0 {
			continue
		}
		m.SetCapacity(1 << 40)
		time.Sleep(joinAfter - time.Duration(ops.Int64N(int64(5*joinLook))))
		got, err := observe(s, 1)
		must(t, err)
		if !got.equal(want) {
			t.Fatalf("the unit is wrong after op %d", ops.count)
		}
		if want != nil {
			scrubAndFetch(t, s, want)
		}
	}
}

func scrubAndFetch(t *testing.T, s *Store, want *modelUnit) {
	for number, c := range want.chunks {
		check := func(how string, first int, data []byte, bad Mask) {
			for i, tag := range c.tags[first:][:len(data)/blockSize] {
				if bad.Has(first+i) != (tag == badTag) || isStored(tag) && tag != badTag && le.Uint64(data[i*blockSize:]) != tag {
					t.Fatalf("a %s is wrong about block %d of chunk %d", how, first+i, number)
				}
			}
		}
		data, corrupt := make([]byte, chunkSize), &CorruptError{}
		if err := s.Verify(1, number*chunkSize, data); !errors.As(err, &corrupt) {
			must(t, err)
		}
		check("scrub", 0, data, corrupt.Blocks)
		if miss, missed := s.Miss(1, number*chunkSize+minStaged, minStaged); missed {
			fetched := make(chan []byte)
			miss.Fetch(func(data buf.Buf, _ bool) { fetched <- data.B })
			check("fetch", stagedBlocks, <-fetched, Mask{})
		}
	}
}

// overwrite turns most ops into writes that keep two chunks full, split them, and straddle their homes.
func (g *opSource) overwrite(op *Op) {
	first, n := g.Span()
	layer, within := cluster.SplitOffset(op.Offset)
	switch dice := g.IntN(20); {
	case dice < 3 && g.layered: // so that merges' ops, too, meet the one chunk of each layer that is split
		op.Offset = layer.At(within % chunkSize)
		return
	case dice < 3:
		return
	case dice < 5:
		first, n = 0, ChunkBlocks
	case dice < 13:
		first, n = g.IntN(ChunkBlocks/stagedBlocks)*stagedBlocks, stagedBlocks
	case dice < 15:
		first, n = (1+g.IntN(3))*stagedBlocks-g.IntN(3), 1+g.IntN(4)
	}
	*op = Op{Kind: Write, Unit: op.Unit, Offset: g.Int64N(2)*chunkSize + int64(first)*blockSize, Data: tagged(n, g.count<<16),
		Version: Version(mix(g.count)), Head: op.Head, Writer: op.Writer}
	if g.layered {
		op.Offset = layer.At(op.Offset % chunkSize)
	}
}
