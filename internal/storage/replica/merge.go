package replica

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// MergeTerms is what the leader said of the other copies in its last wire.Prune.
type MergeTerms struct {
	NoFormerCopies bool
	Cramped        []cluster.NodeID
}

// MayMerge is asked under HoldToMerge, before the chunk is read. So no op on that chunk is unfinished.
//
// A copy that is not current may have the last good content of a block. After a merge only a checksum can show that, and the
// checksum may be what is bad. So a merge waits for a stale copy, unless that wait might never end. It then needs
// the chunk to be checked: its blocks have just been read from the disks, and no copy may yet give one that is bad.
//
// It also waits while a block is missing, unless the leader has said that no former copy is left: no write may ever reach that block.
func (r *Replica) MayMerge(terms MergeTerms, checked bool) bool {
	p := &r.primary
	mayBeSupplied := !terms.NoFormerCopies || len(p.rec.Retained()) > 0
	needsMerge := func(id cluster.NodeID) bool { return r.mayNeedMerge(id) || slices.Contains(terms.Cramped, id) }
	awaitsStale := slices.ContainsFunc(p.rec.Stale, func(id cluster.NodeID) bool { return !checked || !needsMerge(id) })
	return p.serving() && !awaitsStale && !p.realigns() && (!p.wantsFetch() || !mayBeSupplied)
}

// mayNeedMerge reports whether a stale copy, or the one that replaces it, may have to wait for the space that a merge frees.
func (r *Replica) mayNeedMerge(stale cluster.NodeID) bool {
	e := r.clients.env
	node := e.Host.Node(stale)
	gone := node != nil && (node.Failed || node.Removed || node.Down && e.Store.Usage().Full)
	return gone || r.clients.crowdedOut[stale] == e.rec.Epoch
}

// RefusedForSpace is Refused for a follower that had no space for a change.
func (r *Replica) RefusedForSpace(now time.Time, session wire.Session) {
	if f := r.primary.in(session); f != nil && f.hasCopy() {
		if r.clients.crowdedOut == nil {
			r.clients.crowdedOut = map[cluster.NodeID]cluster.Epoch{}
		}
		r.clients.crowdedOut[f.id] = r.env.rec.Epoch
	}
	r.Refused(now, session)
}

// MergeChunk orders the ops of a store.Merge. The caller keeps its hold until the waiter is answered. That keeps back
// only the writes that this copy orders, so it refuses if another may have led since the epoch of MayMerge.
func (r *Replica) MergeChunk(epoch cluster.Epoch, ops []store.Op, waiter any) wire.Code {
	if !r.primary.serving() || r.env.rec.Epoch != epoch || r.primary.realigns() {
		return wire.Busy
	}
	code := r.orderUpkeep(waiter, ops...)
	r.clients.mergedAt = r.primary.lastOrdered
	return code
}

// AskForSpace answers the waiter once HasSpaceToCopy is up to date. The question is a write of nothing, since only the reply to a change says that.
func (r *Replica) AskForSpace(waiter any) wire.Code {
	unknown := r.primary.anyRequired(func(s Space) bool { return !s.AckedRecently })
	switch {
	case !r.primary.serving():
		return wire.Busy
	case unknown:
		return r.orderUpkeep(waiter, store.Op{Kind: store.Write})
	}
	r.env.out.push(Committed{Waiter: waiter})
	return wire.OK
}

// HasSpaceToCopy reports whether every required copy has space for so many bytes of a merge.
// It asks for twice that, since another program may take some of the ballast that is cut for them.
func (r *Replica) HasSpaceToCopy(bytes int) bool {
	need, own := 2*int64(bytes), r.env.Store.Usage()
	lacks := func(s Space) bool { return s.Full && s.Reserve < need }
	return !lacks(Space{Full: own.Full, Reserve: own.Reserve}) && !r.primary.anyRequired(lacks)
}

// MustClaim returns the sessions of the required followers that are to take a merge's space before it is ordered.
func (r *Replica) MustClaim() (sessions []wire.Session) {
	for _, f := range r.primary.followers {
		if f.required && f.hasCopy() && f.state == streaming && f.peer.Space().Full {
			sessions = append(sessions, f.session)
		}
	}
	return sessions
}

// SomeDiskIsFull reports whether that of a required copy is.
func (r *Replica) SomeDiskIsFull() bool {
	return r.env.Store.Usage().Full || r.primary.anyRequired(func(s Space) bool { return s.Full })
}

func (p *primary) anyRequired(is func(Space) bool) bool {
	return slices.ContainsFunc(p.followers, func(f *follower) bool { return f.required && f.hasCopy() && is(f.peer.Space()) })
}

// Views returns all that can be read of the unit: zero for the volume itself, and the snapshots that are not deleted.
func (r *Replica) Views() []cluster.SnapshotID {
	views := []cluster.SnapshotID{0}
	for _, l := range r.local.layers.Layers {
		if !l.Merging && !slices.Contains(r.clients.deleted, l.Snapshot) {
			views = append(views, l.Snapshot)
		}
	}
	return views
}
