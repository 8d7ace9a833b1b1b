package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A release from before pending replicas may have asked the log to count any learner. So a current copy
// that such a release has left lists them all as pending, by itself, before it does anything else.

func (l *local) markOldLearnersPending() {
	first := !l.stepped
	l.stepped = true
	if !first || !l.Host.LacksPendingReplicas() || !l.rec.Current(l.Self) || len(l.pendingReplicas.Servers) > 0 {
		return
	}
	learners := slices.DeleteFunc(append(slices.Clone(l.rec.Stale), l.rec.Target), func(id cluster.NodeID) bool {
		return id == 0 || l.rec.QuarantinedOn(id) != nil
	})
	if len(learners) > 0 {
		l.pendingReplicas = cluster.PendingReplicas{Epoch: l.rec.Epoch, Servers: learners}
		_ = l.submit(&store.Op{Kind: store.SetState, Head: l.head, PendingReplicas: new(l.pendingReplicas)}, then{}) // only a store that has failed refuses it
	}
}

// Barrier wakes the waiter once all that the copy has given to the store is on disk.
func (r *Replica) Barrier(waiter any) wire.Code { return r.local.barrier(then{out: Wake{waiter}}) }
