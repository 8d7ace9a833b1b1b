package store

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/base/procs"
	"causeway/internal/cluster"
)

// fetched reads as a server does, and reports whether that went past the cache.
func fetched(t *testing.T, s *Store, u cluster.UnitID, off int64, size int) (p []byte, past bool) {
	t.Helper()
	p = make([]byte, size)
	if miss, missed := s.Miss(u, off, size); missed {
		done := make(chan bool)
		miss.Fetch(func(data buf.Buf, ok bool) {
			copy(p, data.B)
			done <- ok
		})
		if <-done {
			return p, true
		}
	}
	if err := s.Read(u, off, p); err != nil {
		t.Error(err)
	}
	return p, false
}

// The real disk's cache is emptied, for checksums too, and more reads come at once than its queue holds.
func TestFetchesFromARealDiskGiveWhatWasWritten(t *testing.T) {
	const chunks = 40
	directory, want := disk.OS(t.TempDir()), make([]byte, chunks*chunkSize)
	s := open(t, directory, Options{})
	put := func(off int64, blocks int, tag uint64) {
		op := write(1, off, blocks, tag<<16)
		copy(want[off:], op.Data.B)
		do(t, s, op)
	}
	for chunk := range int64(chunks) {
		if chunk%4 == 0 { // with holes before, between and after
			put(chunk*chunkSize+blockSize, 70, uint64(chunk+1))
			put(chunk*chunkSize+100*blockSize, 3, uint64(chunk+100))
		} else {
			put(chunk*chunkSize, ChunkBlocks, uint64(chunk+1))
		}
	}
	must(t, s.Close())
	s = open(t, directory, Options{})
	for _, f := range s.blocks.data {
		must(t, f.Evict(0, 0))
	}
	put(chunkSize+2*blockSize, 1, 200)    // held in RAM
	put(2*chunkSize+2*blockSize, 20, 201) // dirty in the cache

	var readers sync.WaitGroup
	for chunk := range int64(chunks) {
		for _, part := range [][2]int64{{0, ChunkBlocks}, {2, 1}, {3, 16}, {69, 40}, {250, 6}} {
			readers.Go(func() {
				off, size := chunk*chunkSize+part[0]*blockSize, part[1]*blockSize
				if got, _ := fetched(t, s, 1, off, int(size)); !bytes.Equal(got, want[off:][:size]) {
					t.Errorf("the %d bytes at %d differ", size, off)
				}
			})
		}
	}
	readers.Wait()
}

// coldStore has two units of so many chunks, none of them cached. Each read of data takes a millisecond.
func coldStore(t *testing.T, chunks int64) (*Store, *disk.Mem) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	for chunk := range chunks {
		do(t, s, write(1, chunk*chunkSize, ChunkBlocks, uint64(chunk+1)<<16), write(2, chunk*chunkSize, ChunkBlocks, uint64(chunk+100)<<16))
	}
	m.InterceptReads(func(string, int64, int64) error {
		time.Sleep(time.Millisecond)
		return nil
	})
	return s, m
}

func TestSmallAndQuietFetchesPassABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 48
		s, _ := coldStore(t, chunks)
		var readers sync.WaitGroup
		for chunk := range int64(chunks) {
			readers.Go(func() { fetched(t, s, 1, chunk*chunkSize, chunkSize) })
		}
		synctest.Wait()
		// The checksums are read beside the data, so a fetch takes one read's time.
		for _, c := range []struct {
			unit  cluster.UnitID
			size  int
			limit time.Duration
		}{{1, procs.Small, time.Millisecond}, {2, chunkSize / 2, 2 * time.Millisecond}} {
			readers.Go(func() {
				began := time.Now()
				if _, past := fetched(t, s, c.unit, blockSize, c.size); !past || time.Since(began) > c.limit {
					t.Errorf("%+v took %v (past the cache: %v)", c, time.Since(began), past)
				}
			})
		}
		readers.Wait()
	})
}

func TestARangeEntersTheCacheAtItsSecondMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := coldStore(t, 1)
		var cached []int
		for i := range 20 {
			if _, past := fetched(t, s, 1, 0, blockSize); !past {
				cached = append(cached, i+1)
			}
		}
		if !slices.Equal(cached, []int{2, 2 + offerEvery}) {
			t.Errorf("misses %v went through the cache", cached)
		}
	})
}

func TestAFetchGivesNoRottenBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m := coldStore(t, 1)
		names, err := m.List()
		must(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, "data-") {
				m.FlipBit(name, 5*blockSize)
			}
		}
		miss, missed := s.Miss(1, 0, chunkSize)
		if !missed {
			t.Fatal("the chunk is cached")
		}
		done := make(chan bool)
		miss.Fetch(func(_ buf.Buf, ok bool) { done <- ok })
		if <-done {
			t.Error("the fetch succeeded")
		}
	})
}
