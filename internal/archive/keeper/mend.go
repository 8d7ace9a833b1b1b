package keeper

import (
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// mendInPart repairs the bad blocks of a complete shard's row, though others of that row are lost. The row stays listed as bad.
//
// The row's hash cannot check such a body. So a block is taken only if it fits the checksum that the disk keeps for it,
// or equals what the disk holds under a bad checksum. Either way the shard's content does not change.
func (k *Keeper) mendInPart(q *wire.ShardWrite, body []byte) wire.Code {
	k.mu.Lock()
	s := k.shards[q.Unit]
	complete := s != nil && s.complete
	k.mu.Unlock()
	if !complete {
		return wire.Denied
	}
	data, bad, err := k.host.ReadDisk(q.Unit, int64(q.Row))
	if data.Release(); err != nil {
		return wire.Busy
	}
	if len(body) == 0 {
		body = make([]byte, cluster.ChunkSize)
	}
	var fitting store.Mask
	for i := range store.ChunkBlocks {
		block := store.Block(body, i)
		if bad.Blocks.Has(i) && !q.Lost.Has(i) && (bad.Sums.Match(i, block) || bad.Found.Match(i, block)) {
			fitting = fitting.Or(store.Span(i, 1))
		}
	}
	for first, n := range fitting.Runs() {
		blocks := buf.Buf{B: slices.Clone(body[first*cluster.BlockSize:][:n*cluster.BlockSize])}
		if outcome := k.repair(s, int64(q.Row)*cluster.ChunkSize+int64(first)*cluster.BlockSize, blocks); outcome != wire.OK {
			return outcome
		}
	}
	return wire.OK
}

// repair returns once the blocks are durable.
func (k *Keeper) repair(s *shard, offset int64, blocks buf.Buf) wire.Code {
	stored := make(chan error, 1)
	op := store.Op{Kind: store.Repair, Unit: s.id, Offset: offset, Data: blocks, Done: func(err error) { stored <- err }}
	k.mu.Lock()
	submitted := s.complete && k.store.Submit(op) == nil // so it is ahead of any drop
	k.mu.Unlock()
	if !submitted {
		return wire.Busy
	}
	select {
	case err := <-stored:
		if err == nil {
			return wire.OK
		}
	case <-k.ctx.Done():
	}
	return wire.Busy
}
