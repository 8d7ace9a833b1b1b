package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Why a change that follows a revert hides no forgotten write.
//
// A process that is reverted with its memory gives the heads of the forgotten writes to other changes, until it is found out.
// After its restart such a copy would reach the floor, and pass for its partner's equal or better. The process cannot know when
// its snapshot was taken. But the managers find it out, so a change that came before a round which they answered is sound.
// A copy with any later change gives up its head before the process ends. Its data stays as it is.
//
// It is then below every floor and every other copy, like a very old disk. So a partner that has its head refills it.
// If there is none, the unit waits for an operator, even if it has forgotten nothing.

// disownedEpoch is before any unit was born. It is not zero, which stands for a copy that was never written.
const disownedEpoch cluster.Epoch = 1

// Disown stops the copy, and has it give up its head. Unless that fails, the waiter is woken once it is durable.
func (r *Replica) Disown(waiter any) wire.Code {
	l := &r.local
	if r.env.dropped || l.head == (cluster.Head{}) {
		return wire.NotFound
	}
	r.Stop()
	op := store.Op{Kind: store.SetState, Head: cluster.Head{Epoch: disownedEpoch, Seq: l.head.Seq}}
	return l.submit(&op, then{out: Wake{waiter}})
}
