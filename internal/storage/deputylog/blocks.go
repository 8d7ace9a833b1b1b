package deputylog

import (
	"errors"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const chunkBlocks = cluster.ChunkSize / cluster.BlockSize

// extent is the blocks that a change replaces. It stays in memory, so that a repair reads only the entries that it needs.
type extent struct {
	first  int64 // counts through all layers, as offsets do
	blocks uint32
	op     wire.ApplyOp
	to     cluster.LayerNumber // of a wire.ApplyRelink
}

func extentOf(change *wire.LoggedChange) extent {
	e := extent{first: change.Offset / cluster.BlockSize, op: change.Op}
	switch change.Op {
	case wire.ApplyWrite:
		e.blocks = uint32(len(change.Data) / cluster.BlockSize)
	case wire.ApplyZero:
		e.blocks = uint32(change.Length / cluster.BlockSize)
	case wire.ApplyRelink:
		var detail wire.LayerChange
		_ = wire.Unmarshal(change.Detail, &detail) // a relink to layer 0 has none
		e.blocks, e.to = chunkBlocks, detail.To
	}
	return e
}

// within returns the extent's part of a chunk, as numbers of that chunk's blocks. from is not below to if it has none.
func (e extent) within(chunk int64) (from, to int64) {
	first := e.first - chunk*chunkBlocks
	return max(first, 0), min(first+int64(e.blocks), chunkBlocks)
}

// relinksTo reports whether the change puts another layer's chunk in this one's place.
func (e extent) relinksTo(chunk int64) bool {
	_, inUnit := cluster.SplitOffset(e.first * cluster.BlockSize)
	return e.op == wire.ApplyRelink && e.to.At(inUnit) == chunk*cluster.ChunkSize
}

// InAnyLayer returns the chunks, one for each layer, in which the durable changes may leave data of a chunk's place in the unit.
func (l *Log) InAnyLayer(chunk int64) []int64 {
	places, _, endRead := l.beginRead()
	defer endRead()
	_, inUnit := cluster.SplitOffset(chunk * cluster.ChunkSize)
	in := func(layer cluster.LayerNumber) int64 { return layer.At(inUnit) / cluster.ChunkSize }
	found := map[int64]bool{}
	for _, p := range places {
		layer, _ := cluster.SplitOffset(p.first * cluster.BlockSize)
		switch from, to := p.within(in(layer)); {
		case from >= to:
		case p.op == wire.ApplyWrite:
			found[in(layer)] = true
		case p.op == wire.ApplyRelink:
			found[in(p.to)] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// Written is what a log knows of some blocks of one chunk.
type Written struct {
	// Version is that of the log's last change to the chunk, or zero. A chunk at that version holds Blocks.
	Version uint64
	// Blocks is nil for a block that the log has not written, has zeroed since, or cannot read.
	Blocks [chunkBlocks][]byte
}

// LastWritten returns what the durable changes leave in the wanted blocks of a chunk. It waits for the disk.
// An entry that cannot be read gives an error, and costs only its own blocks. No earlier write takes its place.
func (l *Log) LastWritten(chunk int64, want wire.Blocks) (w Written, err error) {
	places, _, endRead := l.beginRead()
	defer endRead()
	open, last := map[int64]bool{}, true
	for block := range int64(chunkBlocks) {
		if want.Has(int(block)) {
			open[block] = true
		}
	}
	for _, p := range slices.Backward(places) {
		from, to := p.within(chunk)
		movedIn := p.relinksTo(chunk)
		if from >= to && !movedIn {
			continue
		}
		var replaced []int64
		for block := from; block < to && !movedIn; block++ {
			if open[block] {
				replaced = append(replaced, block)
				delete(open, block)
			}
		}
		if givesData := p.op == wire.ApplyWrite && len(replaced) > 0; givesData || last {
			err = errors.Join(err, l.readInto(&w, p, chunk, replaced, last))
		}
		if last = false; movedIn {
			chunk = p.first / chunkBlocks
		}
		if len(open) == 0 {
			break
		}
	}
	return w, err
}

// readInto takes some blocks from an entry if that is a write, and its version if it is the chunk's last.
func (l *Log) readInto(w *Written, p place, chunk int64, blocks []int64, last bool) error {
	encoded, err := l.readFrom([]place{p}, nil)
	if err != nil {
		return err
	}
	var change wire.LoggedChange
	if _, code := change.Cut(encoded); code != wire.OK {
		return ErrDamaged
	}
	if last {
		w.Version = change.Version
	}
	for _, block := range blocks {
		if at := (chunk*chunkBlocks + block - p.first) * cluster.BlockSize; p.op == wire.ApplyWrite {
			w.Blocks[block] = slices.Clone(change.Data[at:][:cluster.BlockSize])
		}
	}
	return nil
}
