package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// gathered returns the tags of some blocks of unit 1.
func gathered(t *testing.T, s *Store, id cluster.SnapshotID, off int64, blocks int) (tags []uint64, ok bool) {
	t.Helper()
	runs, err := s.Locate(nil, 1, id, off, blocks*blockSize)
	must(t, err)
	data, want := buf.Get(blocks*blockSize), make([]byte, blockSize)
	defer data.Release()
	for i := range blocks {
		fillBlock(Block(data.B, i), badTag)
	}
	if !s.Gather(1, runs, data.B) {
		return nil, false
	}
	for i := range blocks {
		tags = append(tags, le.Uint64(Block(data.B, i)))
		if fillBlock(want, tags[i]); !bytes.Equal(Block(data.B, i), want) {
			t.Errorf("block %d is torn", i)
		}
	}
	return tags, true
}

// scatter fills some chunks of unit 1, and overwrites single blocks of each after every snapshot. It returns the blocks' tags.
func scatter(t *testing.T, s *Store, chunks, snapshots int) (tags []uint64) {
	random, tags := rand.New(rand.NewPCG(1, 2)), make([]uint64, chunks*ChunkBlocks)
	var writes []Op
	put := func(block, n int) {
		tag := uint64(random.Uint32()) << 16
		writes = append(writes, write(1, s.Layers(1).Layers.Top().At(int64(block)*blockSize), n, tag))
		for i := range n {
			tags[block+i] = tag + uint64(i)
		}
	}
	for chunk := range chunks {
		put(chunk*ChunkBlocks, ChunkBlocks)
	}
	for i := range snapshots {
		layers, _ := s.Layers(1).Begin(cluster.SnapshotID(i + 1))
		do(t, s, append(writes, Op{Kind: SetState, Unit: 1, Layers: &layers})...)
		writes = nil
		for range 4 * chunks {
			put(random.IntN(len(tags)), 1)
		}
	}
	do(t, s, writes...)
	return tags
}

// scatteredStore has just started, and counts the reads of data. Each read takes a millisecond.
func scatteredStore(t *testing.T, chunks int) (s *Store, m *disk.Mem, tags []uint64, reads *atomic.Int32) {
	m, reads = disk.NewMem(1), new(atomic.Int32)
	s = open(t, m, Options{})
	tags = scatter(t, s, chunks, cluster.MaxSnapshots)
	must(t, s.Close())
	s = open(t, m, Options{})
	m.InterceptReads(func(name string, _, _ int64) error {
		reads.Add(int32(bit(strings.HasPrefix(name, "data-"))))
		time.Sleep(time.Millisecond)
		return nil
	})
	return s, m, tags, reads
}

func TestAGatherTakesOneReadsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, want, reads := scatteredStore(t, 1)
		runs, err := s.Locate(nil, 1, 0, 0, chunkSize)
		must(t, err)
		above := len(slices.DeleteFunc(runs, func(r Run) bool { return r.Offset < cluster.MaxUnitSize }))
		began := time.Now()
		if got, _ := gathered(t, s, 0, 0, ChunkBlocks); !slices.Equal(got, want) {
			t.Error("the blocks differ")
		}
		// Layer 0 is read through what hides it.
		if took := time.Since(began); took > time.Millisecond || int(reads.Load()) > above+ChunkBlocks/widestGap/4 {
			t.Errorf("it took %v, and %d reads for %d runs above layer 0", took, reads.Load(), above)
		}
	})
}

func TestSmallAndQuietFetchesPassABacklogOfGathers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 12
		s, _, _, _ := scatteredStore(t, chunks)
		do(t, s, write(2, 0, ChunkBlocks, 1<<16))
		var readers sync.WaitGroup
		for chunk := range int64(chunks) {
			readers.Go(func() { gathered(t, s, 0, chunk*chunkSize, ChunkBlocks) })
		}
		synctest.Wait()
		if !s.ReadsFlow(chunkSize, time.Millisecond) || s.ReadsFlow(blockSize, time.Millisecond) {
			t.Error("only large reads are under way")
		}
		for size, limit := range map[int]time.Duration{blockSize: time.Millisecond, chunkSize / 2: 2 * time.Millisecond} {
			readers.Go(func() {
				began := time.Now()
				if _, past := fetched(t, s, 2, int64(size), size); !past || time.Since(began) > limit {
					t.Errorf("%d bytes took %v (past the cache: %v)", size, time.Since(began), past)
				}
			})
		}
		readers.Wait()
	})
}

// Writes to the chunk wait meanwhile, and a unit on one copy must get its second however busy it is.
func TestACopysReadWaitsForNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 48
		s, _ := coldStore(t, chunks)
		var readers sync.WaitGroup
		for chunk := range int64(chunks) {
			readers.Go(func() { fetched(t, s, 1, chunk*chunkSize, chunkSize) })
		}
		synctest.Wait()
		began, data := time.Now(), buf.Get(chunkSize)
		defer data.Release()
		if must(t, s.ReadOnce(1, 0, data.B)); time.Since(began) > time.Millisecond || le.Uint64(data.B) != 1<<16 {
			t.Errorf("it gave tag %#x after %v", le.Uint64(data.B), time.Since(began))
		}
		readers.Wait()
	})
}

func TestReadsDoNotFlowPastOneThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m, _, _ := scatteredStore(t, 1)
		delayOneRead(m, time.Minute)
		var reader sync.WaitGroup
		reader.Go(func() { gathered(t, s, 0, 0, ChunkBlocks) })
		if time.Sleep(time.Second); s.ReadsFlow(chunkSize, time.Second) {
			t.Error("the reads flow")
		}
		reader.Wait()
	})
}

func TestAGatherMakesARefusedReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m, want, _ := scatteredStore(t, 1)
		var refused sync.Map
		m.InterceptReads(func(name string, off, _ int64) error {
			if _, again := refused.LoadOrStore([2]any{name, pageOf(off)}, true); !again {
				return syscall.EAGAIN
			}
			return nil
		})
		if got, _ := gathered(t, s, 0, 0, ChunkBlocks); !slices.Equal(got, want) {
			t.Error("the blocks differ")
		}
	})
}

// A block that a higher layer hides may rot unseen.
func TestAGatherGivesNoRottenBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, want, _ := scatteredStore(t, 1)
		runs, err := s.Locate(nil, 1, 0, 0, chunkSize)
		must(t, err)
		for _, run := range runs {
			for _, off := range []int64{run.Offset, run.Offset % cluster.MaxUnitSize} {
				slot := s.index.lookup(1, off/chunkSize).slot
				flip := func() {
					file, at, b := s.blocks.data[slot%stripes], slot.offset(BlockIn(off))+100, []byte{0}
					_, readErr := file.ReadAt(b, at)
					_, err := file.WriteAt([]byte{b[0] ^ 1}, at)
					must(t, errors.Join(readErr, err))
				}
				flip()
				if got, ok := gathered(t, s, 0, 0, ChunkBlocks); ok == (off == run.Offset) || ok && !slices.Equal(got, want) {
					t.Fatalf("with rot at %#x, and a run at %#x, the gather succeeded: %v", off, run.Offset, ok)
				}
				flip()
			}
		}
	})
}

func TestAGatherThatAJoinOvertakesFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s, op := splitStore(t)
		got, ok := gathered(t, s, 0, 0, ChunkBlocks)
		if !ok || got[BlockIn(op.Offset)] != le.Uint64(op.Data.B) {
			t.Fatalf("a split chunk gave %x", got)
		}
		delayOneRead(m, joinAfter+3*joinLook) // the freed slot still has the blocks then
		if _, ok := gathered(t, s, 0, op.Offset, stagedBlocks); ok {
			t.Error("a gather believed a slot that had been freed")
		}
	})
}

// Some blocks are held in RAM, some are dirty in the cache, and each range misses until it has entered that.
func TestGathersFromARealDiskGiveWhatWasWritten(t *testing.T) {
	const chunks = 6
	directory := disk.OS(t.TempDir())
	s := open(t, directory, Options{})
	want := scatter(t, s, chunks, cluster.MaxSnapshots)
	must(t, s.Close())
	s = open(t, directory, Options{})
	for _, f := range append(s.blocks.data[:], s.blocks.sums.File) {
		must(t, f.Evict(0, 0))
	}
	for i, block := range []int{7, 7, 300, 900} {
		want[block] = uint64(i + 1)
		do(t, s, write(1, s.Layers(1).Layers.Top().At(int64(block)*blockSize), 1, want[block]))
	}
	var readers sync.WaitGroup
	for chunk := range chunks {
		for _, part := range [][2]int{{0, ChunkBlocks}, {3, 16}, {69, 40}, {250, 6}} {
			readers.Go(func() {
				first := chunk*ChunkBlocks + part[0]
				for range scatteredTimes + 2 {
					if got, _ := gathered(t, s, 0, int64(first)*blockSize, part[1]); !slices.Equal(got, want[first:][:part[1]]) {
						t.Errorf("the %d blocks from %d differ", part[1], first)
					}
				}
			})
		}
	}
	readers.Wait()
}

func TestAScatteredRangeEntersTheCacheLaterAndByDegrees(t *testing.T) {
	var m missCounts
	offered := map[int]int{}
	for i := range 200 {
		if reads := m.fills(1, 20); reads > 0 {
			offered[i+1] = reads
		}
	}
	if !maps.Equal(offered, map[int]int{8: 8, 9: 8, 10: 8, 136: 8, 137: 8, 138: 8}) {
		t.Errorf("at each miss, so many reads were offered to the cache: %v", offered)
	}
}
