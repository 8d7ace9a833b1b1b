package history

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"causeway/internal/cluster"
)

const (
	blockSize = cluster.BlockSize
	labelSize = 24
	golden    = 0x9e3779b97f4a7c15
)

var (
	order = binary.LittleEndian
	zeros [blockSize]byte
)

// label is what a written block says about itself. The rest of the block is
// filler that follows from the label, so any mixture of two blocks shows.
type label struct {
	volume uint64
	block  int64
	writer Writer
	seq    seq
}

func (l label) String() string {
	return fmt.Sprintf("write %d of writer %d to block %d of volume %016x", l.seq, l.writer, l.block, l.volume)
}

func (l label) seed() uint64 {
	x := l.volume
	for _, word := range [...]uint64{uint64(l.block), uint64(l.writer)<<32 | uint64(l.seq)} {
		x = (x ^ word) * golden
		x ^= x >> 29
	}
	return x
}

func (l label) fill(p *[blockSize]byte) {
	order.PutUint64(p[0:], l.volume)
	order.PutUint64(p[8:], uint64(l.block))
	order.PutUint32(p[16:], uint32(l.writer))
	order.PutUint32(p[20:], uint32(l.seq))
	x := l.seed()
	for at := labelSize; at < blockSize; at += 8 {
		x += golden
		order.PutUint64(p[at:], x)
	}
}

// parse returns a block's label, which is zero for a block of zeros, and
// whether the whole block agrees with it.
func parse(p *[blockSize]byte) (l label, whole bool) {
	l = label{order.Uint64(p[0:]), int64(order.Uint64(p[8:])), Writer(order.Uint32(p[16:])), seq(order.Uint32(p[20:]))}
	if l == (label{}) {
		return l, bytes.Equal(p[:], zeros[:])
	}
	x, differences := l.seed(), uint64(0)
	for at := labelSize; at < blockSize; at += 8 {
		x += golden
		differences |= order.Uint64(p[at:]) ^ x
	}
	return l, differences == 0
}

func blockAt(p []byte, i int64) *[blockSize]byte { return (*[blockSize]byte)(p[i*blockSize:]) }
