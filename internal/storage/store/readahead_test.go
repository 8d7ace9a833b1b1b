package store

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// streamRig has three units, on a disk whose reads take a millisecond. It may read two chunks ahead.
type streamRig struct {
	*Store
	t     *testing.T
	disk  *disk.Mem
	reads atomic.Int64
}

func withStreams(t *testing.T, test func(r *streamRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &streamRig{t: t, disk: disk.NewMem(1)}
		r.Store = open(t, r.disk, Options{ReadAhead: 2 * chunkSize})
		for i := range int64(2 * streamChunks) {
			for u := range cluster.UnitID(3) {
				do(t, r.Store, streamed(u, i*chunkSize, ChunkBlocks))
			}
		}
		r.disk.InterceptReads(func(name string, _, _ int64) error {
			r.reads.Add(int64(bit(strings.HasPrefix(name, "data-"))))
			time.Sleep(time.Millisecond)
			return nil
		})
		test(r)
	})
}

func streamed(u cluster.UnitID, off int64, blocks int) Op {
	return write(u, off, blocks, uint64(2+off/blockSize))
}

// fetches reports whether a fetch succeeded. If so, it must give what op wrote.
func (r *streamRig) fetches(op Op) bool {
	miss, missed := r.Miss(op.Unit, op.Offset, len(op.Data.B))
	if !missed {
		r.t.Fatalf("%d is cached", op.Offset)
	}
	ended := make(chan bool)
	miss.Fetch(func(data buf.Buf, ok bool) {
		if ok && !bytes.Equal(data.B, op.Data.B) {
			r.t.Errorf("the fetch at %d gave other data", op.Offset)
		}
		data.Release()
		ended <- ok
	})
	return <-ended
}

func (r *streamRig) begin(u cluster.UnitID, pause time.Duration) {
	for i := range int64(streamChunks) {
		r.fetches(streamed(u, i*chunkSize, ChunkBlocks))
		time.Sleep(pause)
	}
}

func TestAStreamDoesNotWaitForTheDisk(t *testing.T) {
	withStreams(t, func(r *streamRig) {
		r.begin(1, time.Millisecond)
		for off := int64(streamChunks * chunkSize); off < 2*streamChunks*chunkSize; off += minStaged {
			began := time.Now()
			if !r.fetches(streamed(1, off, stagedBlocks)) || time.Since(began) > 0 {
				r.t.Fatalf("the read at %d failed, or took %v", off, time.Since(began))
			}
			time.Sleep(time.Millisecond)
		}
		if n := r.reads.Load(); n != 2*streamChunks {
			r.t.Errorf("%d chunks took %d reads", 2*streamChunks, n)
		}
	})
}

func TestReadingAheadIsBounded(t *testing.T) {
	withStreams(t, func(r *streamRig) {
		r.begin(1, streamPause)
		if n := r.reads.Load(); n != streamChunks {
			r.t.Errorf("a slow reader caused %d reads", n)
		}
	})
	for pause, ahead := range map[time.Duration]int64{0: 2, 3 * streamPause: 3} {
		withStreams(t, func(r *streamRig) {
			r.begin(0, 0)
			r.begin(1, 0)
			time.Sleep(pause)
			r.begin(2, 0)
			if n := r.reads.Load() - 3*streamChunks; n != ahead {
				r.t.Errorf("three streams, the last %v later, had %d chunks read ahead", pause, n)
			}
		})
	}
}

func TestAChunkThatWasReadAheadIsCurrentAndChecked(t *testing.T) {
	later := write(1, streamChunks*chunkSize, stagedBlocks/2, 1<<16)
	withStreams(t, func(r *streamRig) {
		r.begin(1, time.Millisecond)
		later.Kind = Repair // which changes nothing in the index
		do(r.t, r.Store, later)
		if !r.fetches(later) {
			r.t.Error("the fetch failed")
		}
	})
	withStreams(t, func(r *streamRig) {
		in := r.index.lookup(1, streamChunks).slot
		r.disk.FlipBit(dataName(int(in%stripes)), in.offset(stagedBlocks))
		r.begin(1, time.Millisecond)
		if !r.fetches(streamed(1, later.Offset, stagedBlocks)) || r.fetches(streamed(1, later.Offset+minStaged, stagedBlocks)) {
			r.t.Error("rot did not fail just its own read")
		}
	})
}
