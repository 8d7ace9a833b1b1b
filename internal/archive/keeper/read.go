package keeper

import (
	"context"
	"time"

	"causeway/internal/archive/code"
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

func replySize(header []byte) int {
	var q wire.ShardRead
	if q.Parse(header) != wire.OK {
		return 0
	}
	return int(q.Length)
}

// read is a call of wire.KindShardRead.
type read struct {
	wire.ShardRead
	k     *Keeper
	call  *link.Request
	shard *shard
	began time.Time
}

func (k *Keeper) handleRead(call *link.Request) {
	r := &read{k: k, call: call}
	if refusal := r.begin(); refusal != wire.OK {
		call.Reply(refusal, nil, buf.Buf{})
		return
	}
	if r.Purpose != wire.ForClient {
		call.Arrived = k.host.Timed(call).Answered
	}
	switch {
	case r.FromDisk:
		k.host.Spawn(func() { r.pay(k.readChecked(r.Unit, int(r.Offset/cluster.ChunkSize))) })
	case r.Purpose == wire.ForClient:
		k.host.Arrive(call, &r.ShardRead)
		k.host.Read(r.Unit, r.Offset, int(r.Length), r.answer)
	default:
		k.host.Read(r.Unit, r.Offset, int(r.Length), func(data buf.Buf, bad store.CorruptError, err error) {
			k.host.Spawn(func() { r.pay(data, bad, err) })
		})
	}
}

func (r *read) begin() wire.Code {
	if refusal := r.Parse(r.call.Header); refusal != wire.OK {
		return refusal
	}
	if refusal := r.k.admit(r.call.From); refusal != wire.OK {
		return refusal
	}
	r.k.mu.Lock()
	defer r.k.mu.Unlock()
	r.shard, r.began = r.k.serving(r.ShardRef), time.Now()
	if r.shard == nil || !r.mayServe() {
		return wire.NotFound
	}
	return wire.OK
}

// mayServe keeps a surplus shard from clients, since its server no longer hears of the volume's access lists. k.mu is held.
func (r *read) mayServe() bool { return r.Purpose != wire.ForClient || r.k.placed(r.Unit) != nil }

func (r *read) pay(data buf.Buf, bad store.CorruptError, err error) {
	r.k.payment(r.Purpose)(r.k.ctx, r.began, int(r.Length))
	r.answer(data, bad, err)
}

// answer looks at the shard again, now that its blocks have been read: see Keeper.drop.
func (r *read) answer(data buf.Buf, bad store.CorruptError, err error) {
	defer data.Release()
	k := r.k
	k.mu.Lock()
	complete, volume := r.shard.complete && r.mayServe(), k.archives[r.Unit.Volume()].Volume
	k.mu.Unlock()
	news, missed := k.host.Missed(volume, r.Judged)
	switch {
	case err != nil:
		r.call.Reply(wire.Busy, nil, buf.Buf{})
	case !complete:
		r.call.Reply(wire.NotFound, nil, buf.Buf{})
	case missed:
		r.call.Reply(wire.Rejudge, wire.Marshal(news), buf.Buf{})
	default:
		var blocks wire.Blocks
		if !bad.Blocks.Empty() {
			k.noteBad(r.shard, int(r.Offset/cluster.ChunkSize))
			for i := range int(r.Length / cluster.BlockSize) {
				if bad.Blocks.Has(store.BlockIn(r.Offset) + i) {
					blocks.Set(i)
				}
			}
		}
		var space [wire.TimedSize]byte
		timed := k.host.Timed(r.call)
		r.call.Reply(wire.OK, blocks.Append(timed.Append(space[:0])), data)
	}
}

// readChecked reads a row from the disk. If its blocks pass their checksums and yet have another hash, all of them are bad.
func (k *Keeper) readChecked(id cluster.UnitID, row int) (buf.Buf, store.CorruptError, error) {
	data, bad, err := k.host.ReadDisk(id, int64(row))
	version := k.version(id, row)
	if err == nil && bad.Blocks.Empty() && version != code.Salvaged && code.Hash(data.B) != version {
		bad.Blocks = store.Span(0, store.ChunkBlocks)
	}
	return data, bad, err
}

// noteBad has a row mended. A read that overlaps a mend may seem bad too, which costs only another.
func (k *Keeper) noteBad(s *shard, row int) {
	k.mu.Lock()
	known := s.bad[row]
	s.markBad(row)
	first := len(s.bad) == 1 && !known
	k.mu.Unlock()
	if first {
		k.log.Warn("a shard of an archive has a bad block, which will be decoded from the others", "shard", s.id, "row", row)
		k.host.Member().Report()
	}
}

func (k *Keeper) answerRows(_ context.Context, _ cluster.Identity, ref wire.ShardRef) (rows wire.ShardRows, _ wire.Code) {
	if !ref.Unit.IsShard() {
		return rows, wire.Invalid
	}
	if k.host.DiskHung() { // so no step counts on the shard
		return rows, wire.Busy
	}
	k.mu.Lock()
	s := k.serving(ref)
	k.mu.Unlock()
	k.eachRow(ref.Unit, func(row int, _ uint64) { rows.Stored.Set(row) })

	k.mu.Lock()
	defer k.mu.Unlock()
	if rows.Complete = s != nil && s.complete; rows.Complete { // both before and after
		for row := range s.bad {
			rows.Bad.Set(row)
		}
	}
	return rows, wire.OK
}
