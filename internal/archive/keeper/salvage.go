package keeper

import (
	"context"

	"causeway/internal/archive/code"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Why one lost block does not keep a whole shard from being rebuilt.
//
// A row with a block that too few shards have is stored with that block marked bad. Its hash cannot be known, so it takes the version
// code.Salvaged, and the rows no longer add up to the digest. The shard keeps the difference as its remainder.
//
// The digest then checks nothing, so something else must. The leader has a second gateway decode every row again, from shards that
// do match their digests, and sum them up. The server takes a remainder only if its own rows have that sum. So a row that is wrong,
// missing or left over is found as before, unless both gateways made the same mistake.
//
// If the lost blocks turn up, the row is mended and keeps its version, so the shard stays complete. Only the parity checks that row.

// remainderRow is the chunk whose version is the remainder. It has no data.
const remainderRow = labelRow + 1

// digest returns what the shard has, with its remainder.
func (s *shard) digest() cluster.Digest {
	if s.salvaged > 0 {
		return s.sum + s.remainder
	}
	return s.sum
}

// count adds a row with some version to the shard, or with -1 takes it away.
func (s *shard) count(row int, version uint64, by int) {
	s.sum += cluster.Digest(by) * code.Term(row, version)
	if version != 0 {
		s.rows += by
	}
	if version == code.Salvaged {
		s.salvaged += by
	}
}

func (k *Keeper) answerSeal(_ context.Context, _ cluster.Identity, q wire.ShardSeal) (struct{}, wire.Code) {
	stored := make(chan error, 1)
	s, remainder, refusal := k.beginSeal(&q, func(err error) { stored <- err })
	if s == nil {
		return struct{}{}, refusal
	}
	select {
	case err := <-stored:
		if err != nil {
			return struct{}{}, wire.Busy
		}
	case <-k.ctx.Done():
		return struct{}{}, wire.Busy
	}
	k.mu.Lock()
	delete(s.writing, remainderRow)
	s.remainder = remainder
	k.settle(s)
	k.mu.Unlock()
	k.host.Member().Report()
	return struct{}{}, wire.OK
}

// beginSeal submits the remainder. With no shard, the code is the answer.
func (k *Keeper) beginSeal(q *wire.ShardSeal, done func(error)) (_ *shard, remainder cluster.Digest, _ wire.Code) {
	k.mu.Lock()
	defer k.mu.Unlock()
	set, s := k.placed(q.Unit), k.shards[q.Unit]
	switch {
	case set == nil || set.Epoch != q.Epoch || !set.Encoded():
		return nil, 0, wire.Stale
	case s == nil || s.dropped || len(s.writing) > 0:
		return nil, 0, wire.Busy
	case s.complete:
		return nil, 0, wire.OK
	case s.sum != q.Sum || s.salvaged == 0:
		return nil, 0, wire.Corrupt
	}
	_, i := q.Unit.Shard()
	remainder = set.Digests[i] - s.sum
	op := store.Op{Kind: store.SetChunk, Unit: s.id, Offset: remainderRow * cluster.ChunkSize, Version: store.Version(remainder),
		Zeroed: store.Span(0, 1), Done: done}
	if k.store.Submit(op) != nil {
		return nil, 0, wire.Busy
	}
	s.markWriting(remainderRow)
	return s, remainder, wire.OK
}
