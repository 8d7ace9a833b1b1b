package store

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

func TestTheCacheGivesTheLastLineOrNone(t *testing.T) {
	c, random, last := lineCache{mostBlocks: 2}, rand.New(rand.NewPCG(1, 1)), map[slot]byte{}
	for range 100_000 {
		switch s := slot(random.IntN(5 * blockLines)); random.IntN(8) {
		case 0:
			c.forget(s)
			if c.peek(s) != nil {
				t.Fatal("a line was not forgotten")
			}
		case 1, 2, 3:
			last[s]++
			c.add(s, &sumLine{0: last[s], 1: byte(s), sumsSize - 1: byte(s >> 8)})
		default:
			if line := c.use(s); line != nil && *line != (sumLine{0: last[s], 1: byte(s), sumsSize - 1: byte(s >> 8)}) {
				t.Fatalf("slot %d has another line", s)
			}
		}
	}
	if len(c.lines) != c.mostBlocks || len(c.places) > c.mostBlocks*blockLines {
		t.Errorf("it has %d lines in %d blocks", len(c.places), len(c.lines))
	}
}

func TestAStreamLeavesBusyLinesInTheCache(t *testing.T) {
	const busy = blockLines
	c, misses := lineCache{mostBlocks: 4}, 0
	for i := range slot(100 * busy) {
		for _, s := range []slot{i % busy, busy + i} {
			if c.use(s) == nil {
				c.add(s, &sumLine{})
				misses++
			}
		}
	}
	if misses != 101*busy {
		t.Errorf("the busy lines missed %d times more than once", misses-101*busy)
	}
}

// It counts all that is allocated, since the live heap shrinks as earlier tests' buffers are freed. That includes the maps' garbage.
func TestTheCacheStaysWithinItsSize(t *testing.T) {
	const size = 24 << 20
	allocated := func() uint64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.TotalAlloc
	}
	before, f := allocated(), new(sumFile)
	f.setCacheSize(size)
	for s := range slot(10 * size / sumsSize) {
		shard := f.lock(s)
		shard.lines.add(s, &sumLine{})
		shard.Unlock()
	}
	if took := allocated() - before; took > size*11/10 || took < size*9/10 {
		t.Errorf("it took %d bytes of %d", took, size)
	}
}

// A line that was kept beside the one that was asked for must follow the writes before and after that.
func TestOneReadOfChecksumsServesAllOfItsPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m := coldStore(t, pageSlots/2)
		var reads atomic.Int32
		m.InterceptReads(func(name string, _, _ int64) error {
			reads.Add(int32(bit(name == sumsName)))
			return nil
		})
		before, after := write(2, 0, 20, 7<<16), write(2, chunkSize, 20, 8<<16)
		do(t, s, before)
		reads.Store(0)
		fetched(t, s, 1, 0, blockSize)
		if _, past := fetched(t, s, 1, chunkSize, blockSize); !past || reads.Load() != 1 {
			t.Errorf("the checksums were read %d times (past the cache: %v)", reads.Load(), past)
		}
		do(t, s, after)
		holds(t, s, before)
		holds(t, s, after)
	})
}

func TestAStoreFarLargerThanItsCacheReadsRightly(t *testing.T) {
	const chunks = 3 * cacheShards * blockLines
	s, random := open(t, disk.NewMem(1), Options{SumCache: 1}), rand.New(rand.NewPCG(1, 1))
	last := make([]Op, chunks)
	for i := range last {
		last[i] = write(1, int64(i)*chunkSize, 1, uint64(i+1))
	}
	do(t, s, last...)
	for n := range uint64(2 * chunks) {
		i := random.IntN(chunks)
		if n%4 == 0 {
			last[i] = write(1, int64(i)*chunkSize, 1, chunks+n+1)
			do(t, s, last[i])
		}
		if got, _ := fetched(t, s, 1, last[i].Offset, blockSize); le.Uint64(got) != le.Uint64(last[i].Data.B) {
			t.Fatalf("chunk %d has tag %d", i, le.Uint64(got))
		}
	}
}

// The block is held in RAM for a second, and only then is its checksum saved.
func TestACommitStartsTheReadThatItsChecksumsWillNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &triedReads{Mem: disk.NewMem(1)}
		s := open(t, d, Options{})
		for chunk := range int64(2 * pageSlots) {
			do(t, s, write(1, chunk*chunkSize, 1, 1))
		}
		time.Sleep(2 * checkpointAfter)
		d.offsets = nil
		do(t, s, write(1, 5*chunkSize, 1, 2))
		do(t, s, write(1, 5*chunkSize, 1, 3))
		if want := s.index.lookup(1, 5).slot.sumOffset(0); !slices.Equal(d.offsets, []int64{want}) {
			t.Errorf("reads were started at %v, and not once at %d", d.offsets, want)
		}
	})
}

// triedReads is a disk that lists the offsets of each TryReadAt of checksums.
type triedReads struct {
	*disk.Mem
	offsets []int64
}

type triedFile struct {
	disk.File
	d *triedReads
}

func (d *triedReads) Open(name string) (disk.File, error) {
	f, err := d.Mem.Open(name)
	if name == sumsName {
		f = triedFile{f, d}
	}
	return f, err
}

func (f triedFile) TryReadAt(p []byte, off int64) bool {
	f.d.offsets = append(f.d.offsets, off)
	return f.File.TryReadAt(p, off)
}
