package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Why a log that forgets having counted a learner causes no wrong answer.
//
// If the managers' disks are reverted, the log loses its end (placement/gap.go). A learner may have been counted there,
// and then have written alone, while the old copies were off or cut off and heard nothing. The log calls those current.
//
// So a primary first makes the learner a pending replica: it puts the name in the unit's order of writes, and asks the log only once
// every required copy has that on disk. This is a write-ahead record of the request. After a gap the log marks every
// server as MayBeAhead, until it has checked that server's epochs or an operator has given it up. A copy neither serves
// nor takes over without a pending replica that is so marked. A server takes no record from after a gap before it has those
// marks (member/records.go), and until the epoch moves on, a primary that has asked keeps its learner required anyway.
//
// A primary that may serve withdraws a name as soon as it goes on without that server. So a unit does not wait
// for one that was merely being filled, or has long been dead. The name of a current copy has no effect, and is left.

// reviewPendingReplicas lists the learners that are ready to be counted, and withdraws those that have been let go.
func (p *primary) reviewPendingReplicas() {
	var servers []cluster.NodeID
	var unsaved []*Learner
	for _, f := range p.followers {
		if f.learner == nil || !f.learner.pending && !f.learner.listed {
			continue
		}
		servers = append(servers, f.id)
		if f.learner.pending && f.learner.pendingAt == 0 {
			unsaved = append(unsaved, f.learner)
		}
	}
	letGo := func(id cluster.NodeID) bool { return !p.rec.Current(id) && !slices.Contains(servers, id) }
	if len(unsaved) == 0 && !slices.ContainsFunc(p.local.pendingReplicas.Servers, letGo) {
		return
	}
	if !p.trust.trusted || !p.complete { // a step follows when either changes
		return
	}
	if !p.serving() || p.orderPendingReplicas(servers) != wire.OK {
		p.wantTick()
		return
	}
	for _, l := range unsaved {
		l.pendingAt = p.lastOrdered
	}
}

func (p *primary) orderPendingReplicas(servers []cluster.NodeID) wire.Code {
	pendingReplicas := &cluster.PendingReplicas{Epoch: p.rec.Epoch, Servers: servers}
	return p.orderState(store.Op{PendingReplicas: pendingReplicas}, wire.ApplyPendingReplicas, pendingReplicas)
}

// pendingIsEverywhere reports whether every required copy has the learner's name on disk.
func (l *Learner) pendingIsEverywhere() bool {
	return l.pendingAt != 0 && l.committed() >= l.pendingAt
}

// awaitedPendingReplica returns a pending replica that may have later writes than this copy, or zero. It holds for a secondary too.
// One that is current, or still a required follower, is not waited for: nothing is answered without its consent.
func (p *primary) awaitedPendingReplica() cluster.NodeID {
	for _, id := range p.local.pendingReplicasAhead(p.Host.Node) {
		if f := p.follower(id); f == nil || !f.required {
			return id
		}
	}
	return 0
}

// PendingReplicasAhead returns the pending replicas that this copy would wait for after a restart, given the log's word about each node.
// The server's catalog keeps them, because a restore ends every mark, and the record may no longer name them.
func (r *Replica) PendingReplicasAhead(node func(cluster.NodeID) *cluster.Node) []cluster.NodeID {
	ahead := r.local.pendingReplicasAhead(node)
	if rec := r.env.rec; rec.HasDeputy() && rec.Current(r.env.Self) { // the dropped copy may have relieved this one
		ahead = append(ahead, rec.lastDropped())
	}
	return ahead
}

func (l *local) pendingReplicasAhead(node func(cluster.NodeID) *cluster.Node) (ahead []cluster.NodeID) {
	servers := l.pendingReplicas.Servers
	if !l.rec.Covers(l.pendingReplicas.Epoch) { // an operator has chosen a copy since
		servers = nil
	}
	if drop := l.rec.Unconfirmed; drop != nil { // a waiver counts a copy again too, and no disk has a record of that
		servers = append(slices.Clip(servers), drop.Dropped)
	}
	for _, id := range servers {
		if n := node(id); n != nil && n.MayBeAhead && !l.rec.Current(id) {
			ahead = append(ahead, id)
		}
	}
	return ahead
}

// waitsFor says what keeps a current copy from serving.
func (r *Replica) waitsFor() (wire.Wait, bool) {
	if r.relief.mustMeet() {
		return wire.Wait{Unit: r.env.rec.ID, For: r.env.rec.lastDropped()}, true
	}
	if wait, untrusted := r.trust.waitsFor(); untrusted {
		return wait, true
	}
	e, pendingReplica := &r.env, r.primary.awaitedPendingReplica()
	if pendingReplica == 0 && r.primary.awaitsDroppedCopy() {
		pendingReplica = e.rec.lastDropped()
	}
	return wire.Wait{Unit: e.rec.ID, For: pendingReplica, PendingReplica: true}, pendingReplica != 0 && e.rec.Current(e.Self)
}

// Dependencies lists the servers of which any news calls for a Step. It may repeat one.
func (r *Replica) Dependencies() []cluster.NodeID {
	rec := r.env.rec
	ids := slices.Concat(rec.InSync, rec.Stale, rec.Retained(), r.local.pendingReplicas.Servers)
	if rec.Target != 0 {
		ids = append(ids, rec.Target)
	}
	if rec.HasDeputy() {
		ids = append(ids, rec.Deputy.Server)
	}
	return ids
}
