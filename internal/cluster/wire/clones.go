package wire

import (
	"bytes"
	"iter"

	"causeway/internal/cluster"
)

// MaxFill bounds a Fill of zeros, since clients' requests wait for its range.
const MaxFill = 256 * cluster.ChunkSize

// Flatten is the header of KindFlatten and KindInherits.
// The answer is an offset, before which the unit no longer inherits any of the range.
type Flatten struct {
	Unit     cluster.UnitID
	From, To int64
}

// Overlay is the body of the reply to a read, if some of its blocks are the parent's. It has a byte for each block,
// which is 1 for the clone's own, and then the data of those. Its length is never that of the read, so nobody takes it for data.
type Overlay []byte

// blocks yields where each block's part begins and ends in a request's data.
func (m *IO) blocks() iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for from := int64(0); from < m.Length; {
			to := min(from+cluster.BlockSize-(m.Offset+from)%cluster.BlockSize, m.Length)
			if !yield(from, to) {
				return
			}
			from = to
		}
	}
}

func (m *IO) blockCount() int {
	return int((m.Offset%cluster.BlockSize + m.Length + cluster.BlockSize - 1) / cluster.BlockSize)
}

// OverlayOf keeps the data of the blocks that are not inherited. It asks about an offset in each.
func OverlayOf(read *IO, data []byte, inherited func(offset int64) bool) Overlay {
	o, block := make(Overlay, read.blockCount()), 0
	for from, to := range read.blocks() {
		if !inherited(read.Offset + from) {
			o[block] = 1
			o = append(o, data[from:to]...)
		}
		block++
	}
	if int64(len(o)) == read.Length {
		o = append(o, 0)
	}
	return o
}

// Empty reports whether every block is the parent's.
func (o Overlay) Empty(read *IO) bool {
	n := read.blockCount()
	return len(o) >= n && bytes.IndexByte(o[:n], 1) < 0
}

// LayOn puts the clone's own blocks into the parent's data.
func (o Overlay) LayOn(read *IO, data []byte) Code {
	if len(o) < read.blockCount() {
		return Invalid
	}
	own, block := o[read.blockCount():], 0
	for from, to := range read.blocks() {
		if o[block] == 1 {
			if int64(len(own)) < to-from {
				return Invalid
			}
			own = own[copy(data[from:to], own):]
		}
		block++
	}
	return OK
}

// Run is where some bytes begin and end in a request's data.
type Run struct{ From, To int64 }

// Inherited returns the runs that are the parent's. It returns none if the overlay is too short.
func (o Overlay) Inherited(read *IO) (runs []Run) {
	if len(o) < read.blockCount() {
		return nil
	}
	block := 0
	for from, to := range read.blocks() {
		switch last := len(runs) - 1; {
		case o[block] == 1:
		case last >= 0 && runs[last].To == from:
			runs[last].To = to
		default:
			runs = append(runs, Run{from, to})
		}
		block++
	}
	return runs
}
