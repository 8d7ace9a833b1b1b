package server

import (
	"causeway/internal/buf"
	"causeway/internal/cluster"
	"causeway/internal/store"
	"causeway/internal/wire"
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

// lacks reports whether the chunk at offset is one that was lost.
func (u *unit) lacks(offset int64) bool {
	if !u.rec.Incomplete {
		return false
	}
	version, _, err := u.s.store.Chunk(u.id, offset/cluster.ChunkSize)
	return version == 0 && err == nil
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
