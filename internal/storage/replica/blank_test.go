package replica

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/disk"
	"causeway/internal/storage/store"
)

type level6 struct{ Host }

func (level6) Level() cluster.Level { return 6 }

type storeWithUsage struct {
	Store
	usage store.Usage
}

func (s storeWithUsage) Usage() store.Usage { return s.usage }

func TestACopiedBlankChunkTakesNoSlotAtLevel6(t *testing.T) {
	if pages := copyBlankChunks(t, store.Usage{}, &Record{}); pages > 0 {
		t.Errorf("the chunks take %d pages of checksums", pages)
	}
}

func TestACopiedBlankChunkTakesNoSlotOnAFullDiskAtLevel6(t *testing.T) {
	if pages := copyBlankChunks(t, store.Usage{Full: true}, &Record{}); pages > 0 {
		t.Errorf("the chunks take %d pages of checksums", pages)
	}
}

func TestACopiedBlankChunkTakesNoSlotInAnIncompleteUnitAtLevel6(t *testing.T) {
	var rec Record
	rec.Incomplete = true
	if pages := copyBlankChunks(t, store.Usage{}, &rec); pages > 0 {
		t.Errorf("the chunks take %d pages of checksums", pages)
	}
}

// copyBlankChunks gives a learner at level 6 two blank chunks of a clone, and returns the pages of checksums that they take.
func copyBlankChunks(t *testing.T, usage store.Usage, rec *Record) (pages int) {
	const unit, version = 1, 7
	directory := disk.NewMem(1)
	s, err := store.Open(directory, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	apply := func(op store.Op) {
		done := make(chan error, 1)
		op.Unit, op.Done = unit, func(err error) { done <- err }
		if err := s.Submit(op); err != nil {
			t.Fatal(err)
		}
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
	table, _ := cluster.LayerTable{Inherited: cluster.ChunkSize}.Begin(1)
	apply(store.Op{Kind: store.SetState, Layers: &table})
	e := &env{Config: Config{Self: 1, Host: level6{}, Store: storeWithUsage{usage: usage}}, rec: rec}
	v, all := &receiver{env: e, local: &local{env: e, layers: table}}, store.Span(0, store.ChunkBlocks)
	for _, offset := range []int64{table.Layers.Top().At(0), 0} {
		var op store.Op
		change := &Change{Apply: wire.Apply{Op: wire.ApplyChunk, Offset: offset, Version: version}, Chunk: &wire.Chunk{Zeroed: all}}
		if code := v.toOp(change, &op); code != wire.OK {
			t.Fatal(code)
		}
		apply(op)
		chunk := offset / cluster.ChunkSize
		if got, _, _ := s.Chunk(unit, chunk); got != version || s.Zeroed(unit, chunk) != all {
			t.Errorf("chunk %d has version %d, or is not zeroed", chunk, got)
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	return len(directory.Written("sums"))
}
