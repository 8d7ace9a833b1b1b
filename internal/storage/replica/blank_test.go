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

type roomyStore struct{ Store }

func (roomyStore) Usage() store.Usage { return store.Usage{} }

func TestACopiedBlankChunkTakesNoSlotAtLevel6(t *testing.T) {
	const unit, version = 1, 7
	folder := disk.NewMem(1)
	s, err := store.Open(folder, store.Options{})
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
	e := &env{Config: Config{Host: level6{}, Store: roomyStore{}}, rec: &Record{}}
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
	if pages := len(folder.Written("sums")); pages > 0 {
		t.Errorf("the chunks take %d pages of checksums", pages)
	}
}
