package gateway

import (
	"hash/maphash"
	"time"
	"unsafe"

	"causeway/internal/cluster/wire"
)

var markSeed = maphash.MakeSeed()

// markOf returns the mark of a write that is being numbered. See writers.Stamp.
//
// A process that is reverted to a snapshot draws the same random numbers again, so the mark is made of the write itself.
// The moment only adds to that: it also tells apart two writes of the same data, between which the block may have changed.
// A CRC would not do, since all blocks that end in their own CRC have the same one.
func markOf(p *piece) uint32 {
	type write struct {
		op                     wire.IOOp
		trims                  bool
		data                   uint64
		offset, length, moment int64
	}
	// maphash.Bytes would start afresh for each 128 bytes, and cost as much as the cipher. A string is hashed in one run.
	data := maphash.Comparable(markSeed, unsafe.String(unsafe.SliceData(p.body.B), len(p.body.B)))
	return uint32(maphash.Comparable(markSeed, write{p.io.Op, p.io.Trims, data, p.io.Offset, p.io.Length, time.Now().UnixNano()}))
}
