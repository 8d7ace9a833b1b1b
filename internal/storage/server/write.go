package server

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// fullLasts is how long a follower's word that its disk is full holds.
const fullLasts = 200 * time.Millisecond

func (u *unit) startWrite(r *request) {
	r.hold.kind = writing
	if !r.io.Aligned(cluster.BlockSize) {
		r.hold.kind = merging
	}
	u.ranges.acquire(&r.hold)
}

// continueWrite runs once the write has its range. Copies exchange and store
// only whole blocks, so a write that covers part of one is merged here first.
func (u *unit) continueWrite(r *request) {
	switch {
	case !u.admit(r):
		u.ranges.release(&r.hold)
	case r.hold.kind == writing:
		u.commit(r, r.call.Body)
	default:
		u.readThen(r, func(blocks buf.Buf) {
			defer blocks.Release()
			if !u.admit(r) {
				u.ranges.release(&r.hold)
				return
			}
			copy(blocks.B[r.io.Offset-r.hold.from:], r.call.Body.B)
			u.commit(r, blocks)
		}, false)
	}
}

// commit gives an admitted write its place in the unit's order.
//
// A duplicate takes no place of its own. It waits for every op so far, its
// original among them, so it too is acknowledged only once it is on every
// required copy.
func (u *unit) commit(r *request, blocks buf.Buf) {
	code := wire.OK
	ruling := u.writers.Rule(r.io.Writer)
	if u.s.fence(u.id.Volume()).Refuses(r.io.Writer.Generation) {
		ruling = writers.Displaced
	}
	switch ruling {
	case writers.Displaced:
		code = wire.Displaced
	case writers.Superseded:
		code = wire.Superseded
	case writers.Duplicate:
		u.s.counts.duplicates.Add(1)
	case writers.Fresh:
		op := store.Op{Kind: store.Write, Offset: r.hold.from, Data: blocks, Writer: r.io.Writer}
		if r.io.Op == wire.Zero {
			op = store.Op{Kind: store.Zero, Offset: r.io.Offset, Length: r.io.Length, Writer: r.io.Writer}
		}
		if !u.roomForWriter(r.io.Writer.Generation) {
			code = wire.Busy // until the log's next fence arrives
		} else if len(op.Data.B) > 0 {
			code = u.room(&r.hold)
		}
		if code == wire.OK {
			u.noteChange(r.hold.from, r.hold.to)
			code = u.order(op)
		}
	}
	if code != wire.OK {
		r.answer(code, nil, buf.Buf{})
		u.ranges.release(&r.hold)
		return
	}
	r.op, r.head, r.hold.kind = u.lastOrdered, u.head, ordered
	u.writes.push(r)
	u.watch()
	u.advance()
}

// order submits a Write or Zero here and sends it to the followers.
func (u *unit) order(op store.Op) wire.Code {
	if u.rec.Incomplete && op.Kind == store.Zero && op.Length >= cluster.ChunkSize {
		return u.zeroByHalves(op)
	}
	op.Head = cluster.Head{Epoch: u.rec.Epoch, Seq: u.head.Seq + 1}
	op.Version = store.Version(u.s.versions.Add(1))
	if code := u.submit(op, nil); code != wire.OK {
		return code
	}
	u.lastOrdered = u.submitted
	msg := wire.Apply{
		Op: wire.ApplyWrite, Offset: op.Offset, Length: op.Length,
		Version: uint64(op.Version), Head: op.Head, Writer: op.Writer,
	}
	if op.Kind == store.Zero {
		msg.Op = wire.ApplyZero
	}
	for _, f := range u.followers {
		switch {
		case f.state != streaming:
		case f.required:
			f.send(msg, op.Data, nil)
		case f.forwards(&op):
			// An unfinished copy has no head: it must lose every comparison.
			data := msg
			data.Head, data.Writer = cluster.Head{}, writers.Stamp{}
			f.send(data, op.Data, nil)
		}
	}
	return wire.OK
}

// room says whether every required copy has room for more data. Asking first
// keeps the copies equal, so a full disk costs no redundancy.
// An overwrite needs less: a file system on the volume must be able to delete files.
func (u *unit) room(h *hold) wire.Code {
	if usage := u.s.store.Usage(); usage.Full && (usage.Spent || !u.stored(h)) {
		return wire.NoSpace
	}
	for _, f := range u.followers {
		switch since := f.peer.fullAt.Load(); {
		case since == nil || !f.required || !f.peer.spent.Load() && u.stored(h):
		case time.Since(*since) < fullLasts:
			return wire.NoSpace
		default:
			f.confirm() // the answer says whether it is still full
			return wire.Busy
		}
	}
	return wire.OK
}

// stored reports whether none of the held blocks is a hole.
func (u *unit) stored(h *hold) bool {
	_, blocks, _ := u.s.store.Chunk(u.id, h.from/cluster.ChunkSize) // a failed store refuses the write anyway
	for at := h.from; at < h.to; at += cluster.BlockSize {
		if !blocks.Has(store.BlockIn(at)) {
			return false
		}
	}
	return true
}

func (u *unit) acknowledge(r *request) {
	if r.call != nil && r.io.Length > 0 {
		u.s.counts.writes.Add(1)
		u.s.counts.writtenBytes.Add(uint64(len(r.call.Body.B)))
		if u.alone {
			u.s.counts.degradedWrites.Add(1)
		}
	}
	u.acknowledged = cluster.MaxHead(u.acknowledged, r.head)
	r.answer(wire.OK, nil, buf.Buf{})
	u.ranges.release(&r.hold)
}
