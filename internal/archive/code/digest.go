package code

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why a read that names a digest cannot get wrong data.
//
// A store reads what it lacks as zeros, and a decoder that is given those returns wrong data with no error. So a chunk's
// version in the store is its Hash, and a shard's digest is the sum of its rows' Terms. The gateway that encodes a set sums
// them from the bytes that it has made. A server sums them from its index. An empty, old, half-built or foreign shard has
// another sum, unless its content is the same. The hash guards against accidents, and not against a server that lies.

// Salvaged is the version of a row of which some blocks could not be decoded, so that its Hash is not known. See archive/keeper/salvage.go.
const Salvaged = 1

// Zeros is a chunk of them. Nothing may write to it.
var Zeros = make([]byte, cluster.ChunkSize)

// Hash returns a chunk's version. It is zero only for zeros, which are not stored.
func Hash(chunk []byte) uint64 {
	if bytes.Equal(chunk, Zeros[:len(chunk)]) {
		return 0
	}
	return max(xxh3.Hash(chunk), Salvaged+1)
}

// Term returns what a row with some Hash adds to its shard's digest.
func Term(row int, hash uint64) cluster.Digest {
	if hash == 0 {
		return 0
	}
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], uint64(row))
	binary.LittleEndian.PutUint64(both[8:], hash)
	return cluster.Digest(xxh3.Hash(both[:]))
}

// Stored returns the blocks of a chunk that are not zeros. A server keeps only those.
func Stored(chunk []byte) (blocks wire.Blocks) {
	for i := range len(chunk) / cluster.BlockSize {
		if !bytes.Equal(chunk[i*cluster.BlockSize:][:cluster.BlockSize], Zeros[:cluster.BlockSize]) {
			blocks.Set(i)
		}
	}
	return blocks
}
