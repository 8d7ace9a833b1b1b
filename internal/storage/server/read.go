package server

import (
	"cmp"
	"errors"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/base/spent"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// read carries out a replica.Read: at once if the blocks are few and cached, and otherwise in the background.
func (u *unit) read(q *request) {
	s := u.s
	q.trace.Enter(spent.Phase(replica.ForDisk))
	switch {
	case q.IO.Op.Writes():
		s.spawn(func() { u.readCarefully(q) })
	case q.IO.Op == wire.Confirm:
		u.replica.ReadDone(&q.Request, wire.OK)
	case q.Hedged:
		s.spawn(func() { u.readHedged(q) })
	case q.IO.Op == wire.Map:
		u.watch()
		u.watch()
		u.startMap(q)
	default:
		u.readBlocks(q)
	}
}

func (u *unit) readBlocks(q *request) {
	s := u.s
	from, to := q.Range()
	size := int(to - from)
	from, together := u.inOneLayer(q.IO.Snapshot, from, size)
	switch {
	case !together:
		u.watch()
		s.spawn(func() {
			s.procs.GiveWay(size)
			u.readCarefully(q)
		})
	case u.fetch(q, from, size):
	case size <= procs.Small:
		if blocks, cached := u.readCached(from, size); cached {
			u.haveBlocks(q, blocks)
			return
		}
		miss, missed := s.store.Fill(u.id, from, size)
		if missed {
			u.startFetch(miss, q, from, size)
			return
		}
		u.watch() // the disk may hang
		s.spawn(func() { u.readCarefully(q) })
	default:
		u.watch()
		s.spawn(func() {
			s.procs.GiveWay(size)
			if blocks, cached := u.readCached(from, size); cached {
				u.do(func(*replica.Replica) { u.haveBlocks(q, blocks) })
			} else {
				u.readCarefully(q)
			}
		})
	}
}

// readCached needs no lock. The caller releases the blocks.
func (u *unit) readCached(from int64, size int) (_ buf.Buf, cached bool) {
	blocks := buf.Get(size)
	if !u.s.store.TryRead(u.id, from, blocks.B) {
		blocks.Release()
		return buf.Buf{}, false
	}
	return blocks, true
}

// readCarefully waits for the disk, repairs what it must, and hands the outcome to the replica.
func (u *unit) readCarefully(q *request) {
	from, to := q.Range()
	size := int(to - from)
	var blocks buf.Buf
	var err error
	if q.IO.Op.Writes() {
		blocks, err = u.readEdges(&q.IO, from, size)
	} else {
		blocks, err = u.readLayers(q.IO.Snapshot, from, size)
	}
	u.mu.Lock()
	defer u.unlock()
	switch {
	case err != nil:
		q.awaits = errors.Is(err, errAwaited)
		u.replica.ReadDone(&q.Request, readCode(err))
	case q.IO.Op.Writes():
		u.replica.Merge(&q.Request, blocks)
		u.flush()
		blocks.Release()
	default:
		u.haveBlocks(q, blocks)
	}
}

// readEdges returns a write's range with only the blocks that it covers in part. It replaces the others, so they may be bad.
func (u *unit) readEdges(write *wire.IO, from int64, size int) (buf.Buf, error) {
	blocks := buf.Get(size)
	clear(blocks.B)
	for _, at := range slices.Compact([]int64{from, from + int64(size) - cluster.BlockSize}) {
		if write.Offset <= at && at+cluster.BlockSize <= write.Offset+write.Length {
			continue
		}
		edge, err := u.readLayers(0, at, cluster.BlockSize)
		if last := at == from+int64(size)-cluster.BlockSize; last && readCode(err) == wire.Corrupt {
			replaces, unanswered := u.replacesLastBlock(write)
			if replaces {
				continue
			}
			err = cmp.Or(unanswered, err)
		}
		if err != nil {
			blocks.Release()
			return buf.Buf{}, err
		}
		copy(blocks.B[at-from:], edge.B)
		edge.Release()
	}
	return blocks, nil
}

// haveBlocks takes over the caller's reference.
func (u *unit) haveBlocks(q *request, blocks buf.Buf) {
	if skip := int(q.IO.Offset % cluster.BlockSize); q.call != nil {
		q.read = blocks.Slice(skip, skip+int(q.IO.Length))
	} else {
		blocks.Release()
	}
	if inherited := u.replica.Inherited(&q.Request); q.call != nil && !inherited.Empty() {
		overlay := wire.OverlayOf(&q.IO, q.read.B, func(offset int64) bool { return inherited.Has(store.BlockIn(offset)) })
		q.read.Release()
		q.read = buf.Buf{B: overlay}
	}
	u.replica.ReadDone(&q.Request, wire.OK)
}

func readCode(err error) wire.Code {
	if _, corrupt := errors.AsType[*store.CorruptError](err); corrupt {
		return wire.Corrupt
	} else if err != nil {
		return wire.Busy
	}
	return wire.OK
}
