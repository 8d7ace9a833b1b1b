package server

import (
	"maps"
	"sync/atomic"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Once an operator has accepted a copy that was empty or partly filled, nobody
// knows what the chunks that it lacks held. So in an Incomplete unit an absent
// chunk reads as an error, which costs no room however large the unit is, and
// which a resync or a move carries over by sending nothing. Two rules keep it so:
//
//   - Before its first write a chunk is made present with every block bad. Each
//     copy does that for itself. It changes nothing that a client can see, so
//     copies with equal heads are still equal if only one of them has done it.
//   - Zeroing leaves a chunk present, and all holes.

// allBadVersion is the version of every chunk that has only just been made present.
const allBadVersion = 1

// absences is what an Incomplete unit needs to tell which chunks it has.
type absences struct {
	// incomplete is the record's, for those who do not hold the lock.
	incomplete atomic.Bool
	// pending has the last SetChunk of each chunk, at least until the store shows it.
	pending map[int64]pendingChunk
}

type pendingChunk struct {
	op      opNumber
	present bool
}

// lacks reports whether the chunk at offset is one that was lost.
func (u *unit) lacks(offset int64) bool {
	if !u.incomplete.Load() {
		return false
	}
	version, _, err := u.s.store.Chunk(u.id, offset/cluster.ChunkSize)
	return version == 0 && err == nil
}

// lostBlocks is the error of a read from a chunk that was lost, or nil. The
// other copy asks too, and must not mend its bad blocks with zeros.
func (s *Server) lostBlocks(id cluster.UnitID, offset int64, size int) error {
	if u := s.unit(id); u == nil || !u.lacks(offset) {
		return nil
	}
	blocks := store.Span(store.BlockIn(offset), size/cluster.BlockSize)
	return &store.CorruptError{Blocks: blocks, Lost: blocks}
}

// answerLacking answers a request that needs what was lost, and reports whether
// it did. A write to an absent chunk cannot have been acknowledged, so it waits for none.
func (u *unit) answerLacking(r *request) bool {
	reads := r.io.Op == wire.Read || r.io.Op == wire.ReadBeside || r.io.Op == wire.Write && !r.io.Aligned(cluster.BlockSize)
	switch {
	case r.io.Op == wire.Map && u.rec.Incomplete: // a hole would promise zeros
		r.answer(wire.OK, wire.Marshal([]wire.Extent{{Length: r.io.Length}}), buf.Buf{})
	case reads && u.lacks(r.io.Offset):
		r.answer(wire.Corrupt, nil, buf.Buf{})
	default:
		return false
	}
	return true
}

// keepLacking runs before each op of an Incomplete unit is submitted.
func (u *unit) keepLacking(op *store.Op) wire.Code {
	chunk := op.Offset / cluster.ChunkSize
	if op.Kind != store.Zero && (op.Kind != store.Write || len(op.Data.B) == 0) {
		return wire.OK
	}
	if p := u.pending[chunk]; p.op > u.durable && p.present || p.op <= u.durable && !u.lacks(op.Offset) {
		return wire.OK
	}
	return u.submit(store.Op{Kind: store.SetChunk, Offset: chunk * cluster.ChunkSize, Version: allBadVersion, Bad: store.Span(0, store.ChunkBlocks)}, nil)
}

// noteChunk runs after an op has been submitted.
func (u *unit) noteChunk(op *store.Op) {
	const sweepEvery = 1024
	if op.Kind != store.SetChunk || !u.rec.Incomplete {
		return
	}
	if u.pending == nil {
		u.pending = map[int64]pendingChunk{}
	}
	u.pending[op.Offset/cluster.ChunkSize] = pendingChunk{u.submitted, op.Version != 0}
	if len(u.pending)%sweepEvery == 0 {
		maps.DeleteFunc(u.pending, func(_ int64, p pendingChunk) bool { return p.op <= u.durable })
	}
}

// zeroByHalves orders the zeroing of whole chunks so that they stay present. The
// writer's number goes with the last half, so a repeat after a failover finishes the job.
func (u *unit) zeroByHalves(whole store.Op) wire.Code {
	const half = cluster.ChunkSize / 2
	for at, end := whole.Offset, whole.Offset+whole.Length; at < end; at += half {
		op := store.Op{Kind: store.Zero, Offset: at, Length: half}
		if at+half == end {
			op.Writer = whole.Writer
		}
		if code := u.order(op); code != wire.OK {
			return code
		}
	}
	return wire.OK
}
