package store

import (
	"errors"
	"math"
	"runtime"
	"slices"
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

func TestRealDiskKeepsDataAndItsLock(t *testing.T) {
	directory := disk.OS(t.TempDir() + "/new/store")
	s := open(t, directory, Options{})
	if _, err := Open(directory, Options{}); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("a second Open gave %v", err)
	}
	unaligned := write(2, chunkSize, ChunkBlocks, 5000)
	unaligned.Data.B = append([]byte{0}, unaligned.Data.B...)[1:]
	ops := []Op{write(1, cluster.MaxUnitSize-blockSize, 1, 10), write(2, 0, ChunkBlocks, 1000), write(3, 8*blockSize, 70, 3000), unaligned}
	do(t, s, ops...)
	for range 2 {
		for _, op := range ops {
			holds(t, s, op)
		}
		must(t, s.Close())
		if err := s.Submit(ops[0]); !errors.Is(err, ErrFailed) {
			t.Fatalf("Submit after Close gave %v", err)
		}
		if err := s.Read(1, 0, make([]byte, blockSize)); !errors.Is(err, ErrFailed) {
			t.Fatalf("Read after Close gave %v", err)
		}
		s = open(t, directory, Options{})
	}
}

// TestReadsBesideWrites reads blocks whose neighbours are being written, on the
// real disk, where slots pass between cached and direct writes.
func TestReadsBesideWrites(t *testing.T) {
	s := open(t, disk.OS(t.TempDir()), Options{})
	var wg sync.WaitGroup
	for round := range uint64(12) {
		do(t, s, write(1, 0, ChunkBlocks, 1000+round), write(1, chunkSize, ChunkBlocks, 2000+round))
		for worker := range uint64(8) {
			wg.Go(func() {
				got := make([]byte, blockSize)
				for i := range uint64(5) {
					tag := round<<16 | worker<<8 | i + 2
					op := write(1, int64(worker%2*chunkSize+worker*blockSize), 1, tag)
					if err := errors.Join(try(s, op), s.Read(1, op.Offset, got)); err != nil || le.Uint64(got) != tag {
						t.Errorf("read %#x after writing %#x: %v", le.Uint64(got), tag, err)
					}
				}
			})
		}
		wg.Wait()
	}
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	s := open(t, disk.NewMem(1), Options{})
	for name, op := range map[string]Op{
		"no kind":            {},
		"unaligned":          write(1, 512, 1, 2),
		"negative":           write(1, -blockSize, 1, 2),
		"beyond the unit":    write(1, cluster.LayeredSize, 1, 2),
		"two layers":         {Kind: Zero, Offset: cluster.MaxUnitSize - chunkSize, Length: 2 * chunkSize},
		"zeroed, no version": {Kind: Zero, Length: chunkSize, Leaves: Zeroed},
		"two lost chunks":    {Kind: Zero, Version: 1, Length: 2 * chunkSize, Leaves: Lost},
		"relink in place":    {Kind: Relink, Version: 1},
		"a layer twice":      {Kind: SetState, Layers: &cluster.LayerTable{Layers: cluster.Layers{{Number: 1, Snapshot: 1}, {Number: 1, Snapshot: 2}}, Newest: 2}},
		"two chunks":         write(1, chunkSize-blockSize, 2, 2),
		"no version":         write(1, 0, 1, 0),
		"part of a block":    {Kind: Write, Version: 1, Data: buf.Buf{B: make([]byte, 100)}},
		"overflow":           {Kind: Zero, Offset: chunkSize, Length: math.MaxInt64 / chunkSize * chunkSize},
		"ragged zero":        {Kind: Zero, Version: 1, Length: chunkSize + blockSize},
		"chunk off centre":   {Kind: SetChunk, Version: 1, Offset: blockSize},
		"chunk no data":      {Kind: SetChunk, Version: 1, Blocks: Span(0, 1)},
	} {
		if err := try(s, op); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := s.Read(1, chunkSize-blockSize, make([]byte, 2*blockSize)); !errors.Is(err, ErrInvalid) {
		t.Errorf("a read of two chunks gave %v", err)
	}
	if units := s.Units(); len(units) > 0 {
		t.Errorf("units appeared: %v", units)
	}
}

func TestFailedSyncStopsTheStore(t *testing.T) {
	for _, blocks := range []int{1, ChunkBlocks} {
		m := disk.NewMem(1)
		s, first := open(t, m, Options{}), write(1, 0, 1, 2)
		do(t, s, first)
		m.FailSyncs(syscall.EIO)
		if err := try(s, write(1, chunkSize, blocks, 3)); !errors.Is(err, ErrFailed) || !errors.Is(err, syscall.EIO) {
			t.Fatalf("Done got %v", err)
		}
		m.FailSyncs(nil)
		if err := s.Submit(first); !errors.Is(err, ErrFailed) || !s.Usage().Failed {
			t.Fatalf("the store went on: %v", err)
		}
		holds(t, open(t, m.Crash(), Options{}), first)
	}
}

func TestHungSyncHoldsOnlyDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s, first := open(t, m, Options{}), write(1, 0, 1, 2)
		do(t, s, first)
		m.HangSyncs(true)
		var done atomic.Int32
		for _, op := range []Op{write(1, blockSize, 1, 3), write(2, 0, ChunkBlocks, 4)} {
			op.Done = func(error) { done.Add(1) }
			must(t, s.Submit(op))
		}
		time.Sleep(time.Minute)
		holds(t, s, first)
		if head, _ := s.State(1); done.Load() != 0 || head != first.Head {
			t.Errorf("%d ops are done and the head is %v before any sync", done.Load(), head)
		}
		m.HangSyncs(false)
		if synctest.Wait(); done.Load() != 2 {
			t.Errorf("%d ops are done after the disk came back", done.Load())
		}
	})
}

// TestIndexFileStaysSmall also takes the index through many checkpoints and rewrites, with crashes.
func TestIndexFileStaysSmall(t *testing.T) {
	t.Parallel()
	m := disk.NewMem(1)
	steady := write(7, 0, 3, 2)
	var last manifest
	for round := range uint64(12) {
		s := open(t, m, Options{})
		ops := []Op{steady, {Kind: Drop, Unit: 1}}
		for i := range int64(2000) {
			ops = append(ops, Op{Kind: SetChunk, Unit: 1, Offset: i * chunkSize, Version: Version(round + 1)})
		}
		do(t, s, ops[bit(round > 0):]...)
		var mu sync.Mutex
		var crashes []*disk.Mem
		m.Observe(func() {
			mu.Lock()
			defer mu.Unlock()
			// While the index is being rewritten there are two index files, and more to go wrong.
			names, _ := m.List()
			tries := int(bit(slices.Contains(names, manifestName+".tmp")))
			if len(slices.DeleteFunc(names, func(name string) bool { return !isIndex(name) })) > 1 {
				tries = 16
			}
			for range tries {
				crashes = append(crashes, m.Crash())
			}
		})
		must(t, s.Close())
		m.Observe(nil)
		for _, crashed := range crashes {
			s := open(t, crashed, Options{})
			if holds(t, s, steady); s.Versions(1, 1)[975] != Version(round+1) {
				t.Fatalf("round %d was lost", round)
			}
			must(t, s.Close())
		}
		var err error
		last, err = readManifest(m)
		must(t, err)
	}
	if last.generation < 2 || last.indexSize > 600<<10 {
		t.Errorf("the index file is number %d and has %d bytes", last.generation, last.indexSize)
	}
}

func TestRAMPerTiB(t *testing.T) {
	const chunks = 1 << 17
	before, x := heapBytes(), newIndex()
	for i := range int64(chunks) {
		x.set(x.touch(1), i, chunk{version: 1, blocks: fullMask})
	}
	if perChunk := (heapBytes() - before) / chunks; perChunk > 20 {
		t.Errorf("the index takes %.1f MiB of RAM for each TiB", perChunk)
	}
	runtime.KeepAlive(x)
}
