package keeper

import (
	"errors"
	"time"

	"causeway/internal/archive/code"
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// labelRow is the chunk that has a shard's wire.ShardLabel, after its length in 4 bytes. Its version is the archive's Key.
const labelRow = cluster.SetRows

func (k *Keeper) handleWrite(call *link.Request) {
	call.Arrived = k.host.Timed(call).Answered
	k.host.Spawn(func() {
		outcome, timed := k.write(call), k.host.Timed(call)
		call.Reply(outcome, timed.Append(nil), buf.Buf{})
	})
}

// write returns once the row is durable, and has been paid for.
func (k *Keeper) write(call *link.Request) wire.Code {
	var q wire.ShardWrite
	began, body := time.Now(), call.Body
	wellFormed := wire.Unmarshal(call.Header, &q) == nil && q.Row >= 0 && q.Row < cluster.SetRows &&
		(len(body.B) == 0 || len(body.B) == cluster.ChunkSize)
	if !wellFormed || code.Hash(body.B) != q.Hash {
		return wire.Invalid
	}
	if refusal := k.admit(call.From); refusal != wire.OK {
		return refusal
	}
	if q.InPart {
		defer k.payment(q.Purpose)(k.ctx, began, cluster.ChunkSize)
		return k.mendInPart(&q, body.B)
	}
	op := store.Op{Kind: store.SetChunk, Unit: q.Unit, Offset: int64(q.Row) * cluster.ChunkSize, Bad: store.Mask(q.Lost)}
	if q.Hash != 0 {
		op.Data, op.Blocks = body, store.Mask(code.Stored(body.B))
	}
	if !op.Bad.Empty() {
		q.Hash = code.Salvaged
	}
	stored := make(chan error, 1)
	op.Done = func(err error) { stored <- err }

	s, was, refusal := k.beginWrite(&q, op)
	if s == nil {
		return refusal
	}
	var err error
	select {
	case err = <-stored:
	case <-k.ctx.Done():
		return wire.Busy
	}
	if k.endWrite(s, &q, was, err) {
		k.host.Member().Report()
	}
	if err != nil {
		return wire.Busy
	}
	k.payment(q.Purpose)(k.ctx, began, op.Blocks.Count()*cluster.BlockSize)
	return wire.OK
}

// beginWrite submits an op, and returns its shard and the row's hash until now. With no shard, the code is the answer.
func (k *Keeper) beginWrite(q *wire.ShardWrite, op store.Op) (_ *shard, was uint64, _ wire.Code) {
	k.mu.Lock()
	defer k.mu.Unlock()
	set, s := k.placed(q.Unit), k.shards[q.Unit]
	switch {
	case set == nil && q.Epoch <= k.asOf, set != nil && q.Epoch < set.Epoch:
		return nil, 0, wire.Stale
	case set == nil || q.Epoch > set.Epoch || s == nil || s.dropped || s.writing[q.Row]:
		return nil, 0, wire.Busy
	}
	was = k.version(q.Unit, q.Row)
	if s.complete && was == code.Salvaged {
		q.Hash = was
	}
	op.Version = store.Version(q.Hash)
	switch {
	case s.foreign(k.archives[q.Unit.Volume()].Key), s.complete && (was != q.Hash || !op.Bad.Empty()):
		return nil, 0, wire.Denied
	case was == q.Hash && !s.bad[q.Row]:
		return nil, 0, wire.OK
	case was == 0 && !k.hasRoom(set, s):
		return nil, 0, wire.NoSpace
	}
	switch err := k.store.Submit(op); {
	case errors.Is(err, store.ErrNoSpace):
		return nil, 0, wire.NoSpace
	case err != nil:
		return nil, 0, wire.Busy
	}
	s.markWriting(q.Row)
	return s, was, wire.OK
}

// hasRoom keeps a new archive and a move below full-percent. A shard that its server has lost may take what clients could.
func (k *Keeper) hasRoom(set *cluster.ShardSet, s *shard) bool {
	usage, percent := k.store.Usage(), k.host.Member().View().Settings.FullPercent
	if _, i := s.id.Shard(); set.Checked && set.Servers[i] == k.self {
		percent = 100
	}
	status := wire.Status{Used: usage.Used, Capacity: usage.Capacity, Margin: usage.Margin, Full: usage.Full}
	return status.Spare(percent) >= cluster.ChunkSize
}

// endWrite reports whether the shard has become whole.
func (k *Keeper) endWrite(s *shard, q *wire.ShardWrite, was uint64, err error) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil { // the store has stopped. The row stays under way, so the shard cannot become complete.
		return false
	}
	mended := s.bad[q.Row] && len(s.bad) == 1
	delete(s.writing, q.Row)
	if delete(s.bad, q.Row); q.Lost.Count() > 0 {
		s.markBad(q.Row)
	}
	s.count(q.Row, was, -1)
	s.count(q.Row, q.Hash, 1)
	return k.settle(s) || mended
}
