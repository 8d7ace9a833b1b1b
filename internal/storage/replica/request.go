package replica

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Request is a gateway's read or write. It gets exactly one Answer.
type Request struct {
	IO wire.IO
	// Gateway is the sender's name.
	Gateway string
	// Data is a write's, and must stay valid until the Answer.
	Data buf.Buf
	// Call is the caller's own.
	Call any
	// Sending, if set, must stay valid until the Answer.
	Sending Sending
	// Access, if set, is asked about a write each time that it is admitted.
	Access Access
	// Unguarded means that the gateway makes the request's rounds, or that it needs none.
	Unguarded bool
	// Wakes goes with a write, and changes whenever the server has been paused. See waking.go.
	Wakes uint32
	Result

	answered    bool
	throttledAt time.Time
	hold        Hold

	// A write is acknowledged when op is on every required copy. head is the unit's after it.
	op   opNumber
	head cluster.Head
	// askedForSpace is set once a write has waited to hear how full the followers are.
	askedForSpace bool

	// A read is answered when it has been read, and its number has been confirmed.
	unread bool
	number ReadNumber // zero if it waits for no confirmation
	// firstNumber is the one that it had when it came before, or zero. See resent.go.
	firstNumber ReadNumber
	// spoilt is set once a hedged read is bound to be refused.
	spoilt bool
}

// Access knows of changes to who may use a volume.
type Access interface {
	// ChangedSince reports whether there is one that a request's gateway did not know as it let that in.
	ChangedSince(*wire.IO) bool
}

// Result is the outcome of a Request. The caller keeps the data that it has read.
type Result struct {
	Code wire.Code
	// Receipt goes with a read or write that succeeded.
	Receipt wire.Receipt
	// Agreed goes with it. See wire.TrailerSize.
	Agreed cluster.Head
	// Hedged is set from the moment that a secondary takes a read.
	Hedged bool
	// Sessions are what the gateway must find the secondaries following. See wire.ReadParallel.
	Sessions wire.Sessions
	// Extents answer a wire.Map.
	Extents []wire.Extent
	// Record goes with wire.Stale.
	Record *wire.Signed
	// Duplicate is set for a write that had already taken effect, and Alone for one that was acknowledged by the only current copy.
	// OnOneDisk adds that no learner or deputy was sure to have it.
	Duplicate, Alone, OnOneDisk bool
	// NeverLanded may go with wire.Displaced. See wire.NeverLanded.
	NeverLanded bool
}

// Range returns the whole blocks that the request touches.
func (q *Request) Range() (from, to int64) {
	const within = cluster.BlockSize - 1
	return q.IO.Offset &^ within, (q.IO.Offset + q.IO.Length + within) &^ within
}

// Forgotten reports whether the replica has answered the request and keeps no pointer to it.
func (q *Request) Forgotten() bool { return q.answered && q.hold.state == released && q.number == 0 }

// partial reports whether the request covers only part of some block.
func (q *Request) partial() bool { return !q.IO.Aligned(cluster.BlockSize) }

// edges returns the blocks that it covers in part.
func (q *Request) edges() (blocks store.Mask) {
	for _, edge := range []int64{q.IO.Offset, q.IO.Offset + q.IO.Length} {
		if edge%cluster.BlockSize != 0 {
			blocks.Set(store.BlockIn(edge))
		}
	}
	return blocks
}
