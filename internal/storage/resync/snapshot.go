package resync

import (
	"bytes"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// snapshot is what a learner needs of a chunk, as of one version.
type snapshot struct {
	version store.Version
	wire.Chunk
	data        buf.Buf // the Blocks, each in its own position
	recoverable bool    // as in Chunk
}

// retryLater is the error for a chunk that met I/O errors. It is the pause before the job goes on.
type retryLater time.Duration

func (retryLater) Error() string { return "a chunk cannot be read yet" }

// snap reads the blocks that the learner needs, while writes to the chunk are held back. Blocks
// that no copy can supply move to Bad, so that they are missing there and never become zeros.
func (j *Job) snap(chunk uint32, s *snapshot) error {
	version, blocks, err := j.Store.Chunk(j.unit(), int64(chunk))
	if changed, known := j.Source.Changed(chunk); known && version != 0 {
		s.Patch, s.Changed, blocks = true, changed, blocks.And(changed)
	}
	if s.version, s.Blocks = version, blocks; err != nil || blocks.Empty() {
		return err
	}
	var bad store.CorruptError
	if s.data, bad, err = j.Source.Read(chunk); err != nil {
		return err
	}
	if !bad.Failed.And(blocks).Empty() {
		if pause, again := j.Source.Retry(); again {
			return retryLater(pause)
		}
	}
	missing := j.Store.Missing(j.unit(), int64(chunk))
	s.Bad, s.Blocks = bad.Blocks.And(blocks), blocks.Without(bad.Blocks)
	s.Missing, s.Since = missing.Blocks, missing.Since
	s.recoverable = !store.Mask(s.Bad).Without(bad.Lost).Empty()
	return nil
}

// same returns the blocks that two snapshots agree on.
func (s *snapshot) same(o *snapshot) (same store.Mask) {
	for i := range store.ChunkBlocks {
		if store.Mask(s.Blocks).Has(i) && store.Mask(o.Blocks).Has(i) && bytes.Equal(store.Block(s.data.B, i), store.Block(o.data.B, i)) {
			same.Set(i)
		}
	}
	return same
}

// pack returns some of a chunk's blocks, end to end. The caller releases the result.
func pack(chunk []byte, blocks store.Mask) buf.Buf {
	packed, at := buf.Get(blocks.Count()*cluster.BlockSize), 0
	for first, n := range blocks.Runs() {
		at += copy(packed.B[at:], chunk[first*cluster.BlockSize:][:n*cluster.BlockSize])
	}
	return packed
}

// unpack undoes pack.
func unpack(chunk, packed []byte, blocks store.Mask) {
	for first, n := range blocks.Runs() {
		packed = packed[copy(chunk[first*cluster.BlockSize:][:n*cluster.BlockSize], packed):]
	}
}
