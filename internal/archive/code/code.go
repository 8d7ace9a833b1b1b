// Package code has the arithmetic of archives: the Reed–Solomon code, and the hashes that name a shard's content.
// All of it is part of the stored format, and golden vectors pin it: another matrix would decode wrongly, with no error.
package code

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

var encoders = sync.OnceValue(func() map[cluster.Code]reedsolomon.Encoder {
	all := map[cluster.Code]reedsolomon.Encoder{}
	for _, c := range cluster.Codes {
		// Rows already run side by side, and a client's must not wait for more processors.
		encoder, err := reedsolomon.New(c.Data(), cluster.Parity, reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(fmt.Sprint("code: ", err))
		}
		all[c] = encoder
	}
	return all
})

func encoderOf(shards int) reedsolomon.Encoder {
	return encoders()[cluster.Code(shards-cluster.Parity)]
}

// Encode fills in the last cluster.Parity of some shards of one length.
func Encode(shards [][]byte) error { return encoderOf(len(shards)).Encode(shards) }

// Part is what is known of one shard, in some range of whole blocks.
type Part struct {
	// Data is nil if nothing is.
	Data []byte
	Bad  wire.Blocks
}

// Sound reports whether every block is known.
func (p *Part) Sound() bool { return p.Data != nil && p.Bad == wire.Blocks{} }

// Row has a Part for each shard of a set. All are of the same range.
type Row []Part

// ErrTooFew means that some block is known in too few shards.
var ErrTooFew = errors.New("too few shards to decode")

// having returns the shards that have a block, one bit for each, and their number.
func (r Row) having(block int) (shards uint32, count int) {
	for i := range r {
		if r[i].Data != nil && !r[i].Bad.Has(block) {
			shards, count = shards|1<<i, count+1
		}
	}
	return shards, count
}

func (r Row) blocks() int {
	for i := range r {
		if r[i].Data != nil {
			return len(r[i].Data) / cluster.BlockSize
		}
	}
	return 0
}

// Gives reports whether Decode would succeed.
func (r Row) Gives(shard int) bool {
	blocks := r.blocks()
	for block := range blocks {
		if shards, count := r.having(block); shards>>shard&1 == 0 && count < len(r)-cluster.Parity {
			return false
		}
	}
	return blocks > 0
}

// Lost reports whether a block of a shard is bad there, and in so many others that no further Part can help.
func (r Row) Lost(shard int) bool {
	for block := range r.blocks() {
		bad := 0
		for i := range r {
			if r[i].Bad.Has(block) {
				bad++
			}
		}
		if r[shard].Bad.Has(block) && bad > cluster.Parity {
			return true
		}
	}
	return false
}

// Decode puts a shard's range in out. Each block is decoded from the shards that have it, so more
// than cluster.Parity may be damaged as long as their bad blocks differ. It changes no Part.
func (r Row) Decode(shard int, out []byte) error {
	if !r.Gives(shard) {
		return ErrTooFew
	}
	_, err := r.Salvage(shard, out)
	return err
}

// Salvage is Decode for the blocks that enough shards have. It returns the others, and puts zeros in their place.
func (r Row) Salvage(shard int, out []byte) (lost wire.Blocks, _ error) {
	if r.blocks() == 0 {
		return lost, ErrTooFew
	}
	for from, end := 0, r.blocks(); from < end; {
		shards, count := r.having(from)
		to := from + 1
		for ; to < end; to++ {
			if next, _ := r.having(to); next != shards {
				break
			}
		}
		if shards>>shard&1 == 0 && count < len(r)-cluster.Parity {
			clear(out[from*cluster.BlockSize : to*cluster.BlockSize])
			for block := from; block < to; block++ {
				lost.Set(block)
			}
		} else if err := r.decodeRun(shard, shards, from*cluster.BlockSize, to*cluster.BlockSize, out); err != nil {
			return lost, err
		}
		from = to
	}
	return lost, nil
}

func (r Row) decodeRun(shard int, having uint32, from, to int, out []byte) error {
	if having>>shard&1 != 0 {
		copy(out[from:to], r[shard].Data[from:to])
		return nil
	}
	runs, required := make([][]byte, len(r)), make([]bool, len(r))
	for i := range r {
		if having>>i&1 != 0 {
			runs[i] = r[i].Data[from:to]
		}
	}
	runs[shard], required[shard] = out[from:from:to], true // the library fills an empty slice that has the capacity
	return encoderOf(len(r)).ReconstructSome(runs, required)
}
