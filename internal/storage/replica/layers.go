package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A snapshot begins an empty layer, and later writes go there. Each change to the layer table, and each op of a merge,
// takes a place in the unit's order like a write. So copies with equal heads have equal layers.
//
// # Why a snapshot is of one instant
//
// The leader asks each unit for its position, and only when all have answered tells each to cut. A unit cuts only if it
// is still at that position. So at any moment between the two rounds, each unit was as its snapshot has it. A deposed
// primary cannot finish a cut, since that needs every current copy. Parking the writes meanwhile only makes
// success likely, and no clock takes part in the argument. model/snapshot.pml checks it, and the deletion.
//
// # Why an old disk loses no snapshot
//
// Each op is a promise or upkeep. A promise is a write, a cut or a rollback: somebody is told of it, so it raises the receipts
// and the floor (trust.go). Upkeep, such as a merge, changes no read. It raises neither, since a disk that lacks only
// upkeep is as good as any. Nor does it move the unit's position, so a snapshot can be taken beside it.
//
// # Why no write is hidden by a merging layer
//
// While the top layer is merging, a write goes below it unless that layer has its chunk. So the merge ends. The store
// says which chunks the layer has, and is right because no write starts while an op that may add or remove one is not durable.
// A merge removes a chunk under a hold that excludes all other work on it, until its ops are committed.

// layering is what clients keeps for snapshots.
type layering struct {
	// heldUntil is the end of a hold, or zero.
	heldUntil time.Time
	// settledAt is the last op that marks a layer as merging, or may change which chunks it has.
	settledAt opNumber
	// mergedAt is the last op of a merge.
	mergedAt opNumber
	commits  fifo.Queue[awaitedCommit]
	// deleted has the snapshots that the last Prune named.
	deleted []cluster.SnapshotID
	// crowdedOut has the epoch in which each learner last refused a change for want of space.
	crowdedOut map[cluster.NodeID]cluster.Epoch
}

type awaitedCommit struct {
	op opNumber
	Committed
}

// Committed is an Output. It ends a call that took a waiter and returned wire.OK. With wire.Busy the term is
// over, and the call's ops may or may not survive. With any other code, every required copy has them on disk.
type Committed struct {
	Waiter any
	Code   wire.Code
	// Promised is a head that every current copy has reached, with the call's ops. It is zero for upkeep.
	Promised cluster.Head
}

func (Committed) output() {}

// Layers returns the unit's layer table, with every change that has been ordered.
func (r *Replica) Layers() cluster.LayerTable { return r.local.layers }

// ServesWhole reports whether this is a primary that serves, and misses no block in any layer.
func (r *Replica) ServesWhole() bool { return r.primary.serving() && !r.local.missesBlocks() }

// HoldWrites parks writes until the next Cut or for a while, and returns the unit's position. With no while, it ends a hold.
func (r *Replica) HoldWrites(now time.Time, d time.Duration) (wire.Position, wire.Code) {
	if !r.clients.mayChangeLayers() {
		return wire.Position{}, wire.Busy
	}
	if d == 0 {
		r.clients.heldUntil = time.Time{}
		r.advance()
	} else {
		r.clients.heldUntil = now.Add(d)
		r.env.wantTick()
	}
	return r.primary.position(), wire.OK
}

func (p *primary) position() wire.Position { return wire.Position{Term: p.since, Head: p.lastShown} }

// Cut begins a snapshot's layer, if the unit is still at a position. Either way the writes go on.
func (r *Replica) Cut(id cluster.SnapshotID, at wire.Position, waiter any) wire.Code {
	p, table := &r.primary, r.local.layers
	r.clients.heldUntil = time.Time{}
	defer r.advance()
	_, begun := table.Layers.Of(id)
	var occupied []cluster.LayerNumber
	if p.rec.Incomplete { // a resync that did not end may have left chunks in layers that the table lacks
		occupied = slices.Collect(maps.Keys(p.Store.LayerBytes(p.rec.ID)))
	}
	with, mayBegin := table.Begin(id, occupied...)
	switch {
	case !r.clients.mayChangeLayers():
		return wire.Busy
	case begun:
		return r.orderPromise(waiter)
	case r.local.tooLateFor(id):
		return wire.NotFound
	case !mayBegin:
		return wire.NoSpace
	case at != p.position():
		return wire.Busy
	}
	return r.orderPromise(waiter, store.Op{Kind: store.Write, Layers: &with})
}

// tooLateFor reports whether no primary will ever begin a snapshot that the table lacks.
// An accepted copy may be older than a snapshot, and must then say that it has none.
func (l *local) tooLateFor(id cluster.SnapshotID) bool {
	return id <= l.layers.Newest || cluster.Epoch(id) <= max(l.rec.Accepted, l.rec.Born)
}

// Prune is Delete for whichever of some snapshots has its turn. If none has, it only waits until the table is committed.
// A layer that is merging goes first, though in an accepted copy it may be that of a snapshot which the log keeps.
func (r *Replica) Prune(ids []cluster.SnapshotID, waiter any) wire.Code {
	if !r.clients.mayChangeLayers() {
		return wire.Busy
	}
	r.clients.deleted = ids
	table := r.local.layers
	merging := table.Layers.Merging()
	for _, id := range ids {
		if !table.Deleted(id) {
			return r.Delete(cmp.Or(merging, id), waiter)
		}
	}
	return r.orderUpkeep(waiter)
}

// Delete takes a snapshot's deletion one step on: it marks the layer as merging, or removes it once it
// is empty. If no layer is left afterwards, the deletion is over. A unit merges one layer at a time.
func (r *Replica) Delete(id cluster.SnapshotID, waiter any) wire.Code {
	c, was := &r.clients, r.local.layers
	merging := was.Layers.Merging()
	if !c.mayChangeLayers() || merging != 0 && merging != id {
		return wire.Busy
	}
	now := was.Deleting(id)
	if i := was.Layers.Index(id); i >= 0 && was.Layers[i].Merging && c.emptyEverywhere(was.Layers[i].Number) {
		now = was.Without(id)
	}
	if now.Equal(was) {
		return r.orderUpkeep(waiter)
	}
	code := r.orderUpkeep(waiter, store.Op{Kind: store.Write, Layers: &now})
	c.settledAt = c.local.submitted
	return code
}

// emptyEverywhere reports whether no required copy has a chunk in the merging layer.
// A deposed primary must not have dropped a layer of which its successor will send it chunks.
func (c *clients) emptyEverywhere(layer cluster.LayerNumber) bool {
	committed, _ := c.primary.consent()
	return c.settled() && committed >= c.mergedAt && c.Store.LayerBytes(c.rec.ID)[layer] == 0
}

// HoldToMerge is a Hold on the chunks from first to last that excludes all other work on them, reads too.
func (r *Replica) HoldToMerge(first, last int64, waiter any) *Hold {
	_, from := cluster.SplitOffset(first * cluster.ChunkSize)
	h := &Hold{from: from, to: from + (last+1-first)*cluster.ChunkSize, kind: merging, waiter: waiter}
	r.clients.ranges.acquire(h)
	return h
}

// orderEach orders ops up to the first that is refused.
func (p *primary) orderEach(ops []store.Op) (code wire.Code) {
	for i := 0; i < len(ops) && code == wire.OK; i++ {
		code = p.order(&ops[i])
	}
	return code
}

// orderPromise is orderEach, and answers the waiter once all that has been ordered is committed.
func (r *Replica) orderPromise(waiter any, ops ...store.Op) wire.Code {
	code := r.primary.orderEach(ops)
	return r.awaitAll(Committed{waiter, code, r.local.head})
}

// orderUpkeep is the same for ops that change no read.
func (r *Replica) orderUpkeep(waiter any, ops ...store.Op) wire.Code {
	position := r.primary.lastShown
	code := r.primary.orderEach(ops)
	r.primary.lastShown = position
	return r.awaitAll(Committed{Waiter: waiter, Code: code})
}

func (r *Replica) awaitAll(answer Committed) wire.Code {
	r.clients.commits.Push(awaitedCommit{r.primary.lastOrdered, answer})
	r.env.wantTick()
	r.clients.finish()
	return wire.OK
}

// answerCommits runs as more ops are committed.
func (c *clients) answerCommits(committed opNumber) {
	for c.commits.Len() > 0 && c.commits.Peek().op <= committed {
		answer := c.commits.Pop().Committed
		c.primary.acknowledge(answer.Promised)
		c.out.push(answer)
	}
}

// endLayering runs as the term ends.
func (c *clients) endLayering() {
	c.heldUntil = time.Time{}
	for c.commits.Len() > 0 {
		c.out.push(Committed{Waiter: c.commits.Pop().Waiter, Code: wire.Busy})
	}
}

// reviewHold runs at each step.
func (c *clients) reviewHold() {
	if !c.heldUntil.IsZero() && c.due(c.heldUntil) {
		c.heldUntil = time.Time{}
	}
}

func (c *clients) settled() bool { return c.local.durable >= c.settledAt }

func (c *clients) parksWrites() bool {
	return !c.heldUntil.IsZero() || !c.settled() || c.mayBeDeposed()
}

// hasSnapshot reports whether the unit has what a request reads. If not, it has been refused.
// A snapshot that is newer than the table may have been cut by a later primary.
func (c *clients) hasSnapshot(q *Request) bool {
	_, found := c.local.layers.Layers.Of(q.IO.Snapshot)
	switch {
	case c.rec.LostSnapshot(q.IO.Snapshot):
		c.answer(q, wire.Corrupt)
	case found && c.hasSince(q):
		return true
	case c.local.tooLateFor(q.IO.Snapshot):
		c.answer(q, wire.NotFound)
	default:
		c.refuse(q)
	}
	return false
}

// hasSince reports whether the unit has the snapshot that a Map compares with, if any.
func (c *clients) hasSince(q *Request) bool {
	if q.IO.Op != wire.Map {
		return true
	}
	since, _ := wire.ParseSince(q.Data.B)
	_, found := c.local.layers.Layers.Of(since)
	return found
}

// layerFor returns the layer that takes a write at an offset.
func (l *local) layerFor(offset int64) cluster.LayerNumber {
	layers := l.layers.Layers
	if l.mergesTop() && l.absent(layers.Top().At(offset)) {
		return layers[:len(layers)-1].Top()
	}
	return layers.Top()
}

func (l *local) mergesTop() bool {
	layers := l.layers.Layers
	return len(layers) > 0 && layers[len(layers)-1].Merging
}

// placeInLayer aims a client's Write or Zero, whose Offset is the unit's, at its layer.
// A trim of whole chunks stays one op, so that it lands at most once. So it goes below a merging layer only if all of it can.
func (l *local) placeInLayer(op *store.Op) {
	layer := l.layerFor(op.Offset)
	if op.Length > cluster.ChunkSize && l.mergesTop() && l.topMayHave(op.Offset, op.Length) {
		layer = l.layers.Layers.Top()
	}
	l.placeIn(layer, op)
}

func (l *local) placeIn(layer cluster.LayerNumber, op *store.Op) {
	if op.Kind == store.Zero && (layer != 0 || op.Offset < l.layers.Inherited) {
		op.Leaves = store.Zeroed
	}
	op.Offset = layer.At(op.Offset)
}

// topMayHave is false if the top layer has none of some whole chunks. It does not look into a long range.
func (l *local) topMayHave(offset, length int64) bool {
	if length > store.RegionChunks*cluster.ChunkSize {
		return true
	}
	for at := offset; at < offset+length; at += cluster.ChunkSize {
		if !l.absent(l.layers.Layers.Top().At(at)) {
			return true
		}
	}
	return false
}

// orderInLayer places such an op, and orders it. A trim of whole chunks may change which chunks the top layer has.
func (c *clients) orderInLayer(op *store.Op) wire.Code {
	trimsChunks := op.Length >= cluster.ChunkSize
	c.local.placeInLayer(op)
	layer, _ := cluster.SplitOffset(op.Offset)
	var code wire.Code
	if trimsChunks && c.rec.Incomplete {
		code = c.primary.zeroByHalves(op)
	} else {
		code = c.primary.order(op)
	}
	if trimsChunks && c.local.mergesTop() && layer == c.local.layers.Layers.Top() {
		c.settledAt = c.local.submitted
	}
	return code
}

// describeLayers adds to a change what its op says beyond a plain Write or Zero.
func describeLayers(msg *wire.Apply, op *store.Op) {
	if op.Kind == store.Relink {
		msg.Op = wire.ApplyRelink
	}
	if change := (wire.LayerChange{Leaves: uint8(op.Leaves), To: op.To, Layers: op.Layers}); change != (wire.LayerChange{}) {
		msg.Detail = wire.Marshal(new(change))
	}
}

// readLayers is the inverse. The store checks what it says.
func readLayers(msg *wire.Apply, op *store.Op) wire.Code {
	if len(msg.Detail) == 0 {
		return wire.OK
	}
	var change wire.LayerChange
	if wire.Unmarshal(msg.Detail, &change) != nil {
		return wire.Invalid
	}
	op.Leaves, op.To, op.Layers = store.Remains(change.Leaves), change.To, change.Layers
	return wire.OK
}
