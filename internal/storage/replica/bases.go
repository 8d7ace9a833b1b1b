package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Why shedding changes no read. model/shed.pml checks these rules, with every call repeated or late.
//
// An archive has the bytes of one snapshot. While layer 0 alone is that snapshot, the archive has each block of layer 0, and
// zeros for each hole. So the unit may then name the archive as its base, which has its holes as a clone's parent does. And it may
// make a hole of any block. Both are refused once anything could have been merged into layer 0.
//
// That is the one thing that uncovers layer 0, which clones.go counts on nothing to do. Three rules take the place of that:
//
//   - An answer names the base that its holes belong to. The gateway reads that one, or asks again.
//   - A Fill and a Shed name their base, and do nothing under another. A late Fill from one archive would undo a write that the next has.
//   - A flattening first closes the table to shedding, for good.
//
// The table is on every current copy before any block goes, so no copy has a hole that it takes for zeros. A learner gets the
// base before it loses a chunk, and keeps its own until its catch-up point if the primary has none (mixed.go).

// mayShed returns Denied if the unit will never shed to an archive, and Busy if it cannot now.
//
// A copy that is not current may have blocks that the others lack. And a copy that an operator has accepted since the
// comparison is not the one that was compared.
func (r *Replica) mayShed(q *wire.Shed) wire.Code {
	rec, table := r.env.rec, r.local.layers
	learns := func(f *follower) bool { return f.learner != nil }
	allCurrent := len(rec.Stale) == 0 && !rec.HasDeputy() && rec.Target == 0 && !slices.ContainsFunc(r.primary.followers, learns)
	switch {
	case !r.clients.mayChangeLayers():
		return wire.Busy
	case q.Archive.ID <= table.Base.Highest && !table.Base.ShedsTo(q.Archive.Key):
		return wire.Denied
	case q.Reach < table.Inherited || q.Reach > rec.Size:
		return wire.Invalid
	case !table.Layers.LiesOnBottom(q.Archive.Snapshot):
		return wire.Busy
	case !allCurrent || len(rec.Retained()) > 0 || rec.Incomplete || rec.Accepted > q.Since:
		return wire.Busy
	}
	return wire.OK
}

// TakeBase puts an archive in the table. The waiter is answered once every current copy has that.
func (r *Replica) TakeBase(q *wire.Shed, waiter any) wire.Code {
	table := r.local.layers
	switch code := r.mayShed(q); {
	case code != wire.OK:
		return code
	case table.Base.ShedsTo(q.Archive.Key):
		return r.orderUpkeep(waiter)
	case len(q.Runs) == 0 && table.Base.Key == 0: // it needs neither
		return r.CloseBase(q.Archive.ID-1, waiter)
	}
	table.Base, table.Inherited = cluster.Base{Key: q.Archive.Key, Highest: q.Archive.ID, Open: true}, q.Reach
	return r.orderPromise(waiter, store.Op{Kind: store.Write, Layers: &table})
}

// Shed makes holes of a run's blocks in some chunks of layer 0. The caller has been answered by TakeBase,
// and keeps a HoldToMerge on the chunks until this waiter is. It frees more space than it takes, so a full disk does not stop it.
func (r *Replica) Shed(q *wire.Shed, run wire.Run, chunks []int64, waiter any) wire.Code {
	if code := r.mayShed(q); code != wire.OK {
		return code
	}
	if !r.local.layers.Base.ShedsTo(q.Archive.Key) {
		return wire.Busy
	}
	var ops []store.Op
	for _, chunk := range chunks {
		ops = r.local.appendShedding(ops, chunk, run)
	}
	return r.orderUpkeep(waiter, ops...)
}

// appendShedding removes the whole chunk if the run has all that it covers, since an empty one would keep its slot.
func (l *local) appendShedding(ops []store.Op, chunk int64, run wire.Run) []store.Op {
	start := chunk * cluster.ChunkSize
	from, to := max(run.From, start), min(run.To, start+cluster.ChunkSize)
	covered, _, err := l.Store.Written(l.rec.ID, 0, cluster.Bottom, chunk)
	switch {
	case err != nil || from >= to || covered.And(blocksOf(from, to)).Empty():
		return ops
	case covered.Without(blocksOf(from, to)).Empty():
		from, to = start, start+cluster.ChunkSize
	}
	return append(ops, store.Op{Kind: store.Zero, Offset: from, Length: to - from})
}

// CloseBase promises that the unit sheds nothing more to an archive, or to an earlier one.
func (r *Replica) CloseBase(archive cluster.VolumeID, waiter any) wire.Code {
	if !r.clients.mayChangeLayers() {
		return wire.Busy
	}
	table := r.local.layers
	if table.Base = table.Base.Closed(archive); table.Equal(r.local.layers) {
		return r.orderPromise(waiter)
	}
	return r.orderPromise(waiter, store.Op{Kind: store.Write, Layers: &table})
}
