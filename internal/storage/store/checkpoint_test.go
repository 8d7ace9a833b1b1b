package store

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

const slowCheckpoint = 900 * time.Millisecond

// slowSums is a disk on which only checkpoints take time.
type slowSums struct{ *disk.Mem }

func (d slowSums) Open(name string) (disk.File, error) {
	f, err := d.Mem.Open(name)
	if name == sumsName && err == nil {
		f = slowSync{f}
	}
	return f, err
}

type slowSync struct{ disk.File }

func (f slowSync) Sync() error {
	time.Sleep(slowCheckpoint)
	return f.File.Sync()
}

func TestASlowCheckpointSlowsWritesWithoutStoppingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := open(t, slowSums{disk.NewMem(1)}, Options{}), time.Now()
		var longest time.Duration
		for i := range uint64(6 * minTurn / (16 * blockSize)) {
			start := time.Now()
			do(t, s, write(1, 0, 16, (i+1)<<16))
			longest = max(longest, time.Since(start))
		}
		if all := time.Since(began); longest > maxBrake || all < slowCheckpoint {
			t.Errorf("the writes took %v, and the longest %v", all, longest)
		}
	})
}

// watched is a disk that notes when checkpoints write.
type watched struct {
	*disk.Mem
	mu         sync.Mutex
	writeBacks map[time.Time]int
}

func newWatched() *watched { return &watched{Mem: disk.NewMem(1), writeBacks: map[time.Time]int{}} }

func (d *watched) Open(name string) (disk.File, error) {
	f, err := d.Mem.Open(name)
	return watchedFile{f, d}, err
}

type watchedFile struct {
	disk.File
	d *watched
}

func (f watchedFile) WriteBack(_ int64, ends ...int64) error {
	f.d.mu.Lock()
	defer f.d.mu.Unlock()
	f.d.writeBacks[time.Now()] += len(ends)
	return nil
}

func TestSteadyWritesMeetNoBurstAndNoZeros(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, latency = 64, time.Millisecond
		d := newWatched()
		s := open(t, d, Options{})
		for chunk := range int64(chunks) {
			do(t, s, write(1, chunk*chunkSize, ChunkBlocks, uint64(chunk+1)<<16))
		}
		d.SetLatency(latency)
		slow := 0
		for i := range int64(3 * minTurn / (2 * blockSize)) {
			time.Sleep(2 * latency)
			start := time.Now()
			do(t, s, write(1, i%chunks*chunkSize+i/chunks*blockSize, 1, uint64(i+chunks+1)<<16))
			if time.Since(start) > latency && i*2*blockSize > 2*minJournalSize { // a new journal is filled by its first commits
				slow++
			}
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if burst := slices.Max(slices.Collect(maps.Values(d.writeBacks))); burst > 2 || len(d.writeBacks) < 30 {
			t.Errorf("checkpoints wrote at %d moments, and up to %d runs at once", len(d.writeBacks), burst)
		}
		if slow > 0 {
			t.Errorf("%d commits waited for more than their own sync", slow)
		}
	})
}
