package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// index is what the store knows without the disk. One goroutine changes it,
// under mu, and may read it without.
type index struct {
	mu    sync.RWMutex
	units map[cluster.UnitID]*unit
	// changed holds the units that were changed or dropped since the last snapshot.
	changed map[cluster.UnitID]struct{}
	tally   tally
	// charged is what all the regions add to Usage.Used.
	charged atomic.Int64
	joined  atomic.Uint64 // counts the joins
}

type unit struct {
	head    cluster.Head
	writers writers.Table
	terms   cluster.Terms
	regions map[int64]*region // none is empty
	stack   *stack            // nil if it has had no layer table
	missing missingChunks
	changes loggedChanges
	recent  recentWrites
	// pendingReplicas is zero if there are none.
	pendingReplicas cluster.PendingReplicas
	// reached is the highest that head has been. A resync sets head to zero, but not this.
	reached cluster.Head

	// changed holds the regions that were changed or removed since the last
	// snapshot, and fresh means that the unit was made since then.
	changed map[int64]struct{}
	fresh   bool
}

func (u *unit) setHead(head cluster.Head) {
	if u.head = head; head.Compare(u.reached) > 0 {
		u.reached = head
	}
}

func newIndex() *index {
	return &index{units: map[cluster.UnitID]*unit{}, changed: map[cluster.UnitID]struct{}{}}
}

func (x *index) used() int64 { return x.charged.Load() }

func (x *index) get(id cluster.UnitID, number int64) chunk {
	if u := x.units[id]; u != nil {
		return u.get(number)
	}
	return chunk{}
}

func (u *unit) get(number int64) chunk {
	if r := u.regions[number/RegionChunks]; r != nil {
		return r.get(uint16(number % RegionChunks))
	}
	return chunk{}
}

func (x *index) lookup(id cluster.UnitID, number int64) chunk {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.get(id, number)
}

// effect is what a record that the index has taken leaves for the block files to do.
type effect struct {
	place
	present bool // false: nothing
	placed  bool // the chunk went to the record's place
	// overwrites means that all the record's blocks had data until now, in this place.
	overwrites bool
	holes      Mask // blocks that had data until now
	// split is the chunk's, unless all of the record goes to place.
	split *split
	// left is the slot that was the home of a redirected record's blocks.
	left slot
}

// apply takes a durable record, and calls free with each slot that falls out
// of use. It is deterministic, so a replay comes to the same index.
func (x *index) apply(r *record, free func(slot)) effect {
	x.mu.Lock()
	defer x.mu.Unlock()
	switch r.Kind {
	case Barrier:
		return effect{}
	case Drop:
		x.drop(r.Unit, free)
		return effect{}
	case join:
		return x.join(r, free)
	case Write, Zero:
		u := x.touch(r.Unit)
		u.recent.add(r, u.head, x.get(r.Unit, r.chunk()).version)
		u.setHead(r.Head)
		u.writers.Record(r.Writer)
	case SetState:
		u := x.touch(r.Unit)
		if u.head != (cluster.Head{}) && r.Head.Compare(u.head) > 0 { // a fence, and not the end of a resync
			u.recent.add(r, u.head, 0)
		}
		if u.setHead(r.Head); r.Writers != nil {
			u.writers = *r.Writers
		}
		if r.PendingReplicas != nil {
			u.pendingReplicas = cluster.PendingReplicas{}
			if len(r.PendingReplicas.Servers) > 0 {
				u.pendingReplicas = *r.PendingReplicas
			}
		}
		switch r.Log {
		case BeginLog:
			u.changes.replace(ChangeLog{u.recent.upTo(u.head).clone(), map[int64]Change{}})
		case EndLog:
			u.changes.replace(ChangeLog{})
		}
	}
	if r.Terms != nil {
		x.touch(r.Unit).terms = *r.Terms
	}
	if r.Layers != nil {
		x.touch(r.Unit).setLayers(*r.Layers)
	}
	switch {
	case r.Kind == Relink:
		x.relink(x.touch(r.Unit), r, free)
	case r.removes():
		x.touch(r.Unit).noteCopiedDown(r)
		x.remove(x.touch(r.Unit), r.chunk(), r.chunk()+r.Length/chunkSize, free)
	case r.zeroesChunks():
		x.zeroChunks(x.touch(r.Unit), r, free)
	default:
		return x.changeChunk(r, free)
	}
	return effect{}
}

// changeChunk takes a record's changes, if any, to the blocks of one chunk.
func (x *index) changeChunk(r *record, free func(slot)) effect {
	c := x.get(r.Unit, r.chunk())
	if r.Kind == Repair && len(r.Proofs) > 0 && c.version != 0 {
		x.touch(r.Unit).missing.prove(r.chunk(), r.Proofs)
	}
	if !r.creates() && r.Zeroed.Empty() && (c.version == 0 || r.Changed.Empty()) {
		return effect{}
	}
	// A repair must change no read, and in a layer it would if it filled a hole with zeros.
	if r.Kind == Repair && !r.Blocks.Without(c.blocks).Empty() {
		if r.chunk() >= layerChunks || !c.zeroed.Empty() || !c.hasSlot() || x.units[r.Unit].overParent(r.chunk()) {
			return effect{}
		}
	}
	u := x.touch(r.Unit)
	if r.Kind != Repair {
		u.changes.note(r.chunk(), c.version, r.Changed)
		u.followMerges(r, c.version)
	}
	u.missing.apply(r, u.recent.stillBad(r, c.version))
	placed := r.creates() && !c.hasSlot() || r.staged() && r.whole()
	if placed {
		c.freeSlots(free)
		c.place, c.blocks, c.bad, c.split = r.place, Mask{}, Mask{}, nil
	} else if c.version == 0 {
		c.slot = noSlot
	}
	if r.Kind != Repair {
		c.version = r.Version
	}
	had, backed := c.blocks, c.backed()
	c.bad = c.bad.Without(r.Changed).Or(r.Bad)
	c.blocks = had.Without(r.Changed).Or(r.Blocks).Or(r.Bad)
	c.zeroed = c.zeroed.Without(r.Changed).Or(r.Zeroed)
	e := effect{place: c.place, split: c.split, present: c.hasSlot(), placed: placed,
		overwrites: r.Blocks.Without(backed).Empty(), holes: had.Without(c.blocks)}
	if r.redirected {
		left, _, _ := c.homeOf(r.Blocks)
		e.place, e.split, e.left, e.placed = r.place, nil, left.slot, c.redirect(r)
	}
	x.set(u, r.chunk(), c)
	return e
}

// touch returns a unit that is about to change, making it if need be.
func (x *index) touch(id cluster.UnitID) *unit {
	u := x.units[id]
	if u == nil {
		u = &unit{regions: map[int64]*region{}, changed: map[int64]struct{}{}, fresh: true}
		x.units[id] = u
	}
	x.changed[id] = struct{}{}
	return u
}

func (x *index) set(u *unit, number int64, c chunk) {
	n := number / RegionChunks
	r := u.regions[n]
	if r == nil || r.frozen {
		if r == nil {
			r = &region{fresh: true}
		} else {
			r = r.thaw()
		}
		u.regions[n], u.changed[n] = r, struct{}{}
	}
	was := r.tally()
	old := r.set(number, c)
	x.recount(n, was, r.tally())
	if len(r.entries) == 0 {
		delete(u.regions, n)
	}
	if number >= layerChunks {
		u.restack(number, old.covered(), c.covered())
	}
}

// remove makes the chunks from first up to end absent.
func (x *index) remove(u *unit, first, end int64, free func(slot)) {
	u.missing.remove(first, end)
	for part := range regionParts(first, end) {
		if part.to-part.from == RegionChunks {
			x.removeRegion(u, part.n, free)
			continue
		}
		r := u.regions[part.n]
		for _, e := range slices.Backward(slices.Collect(r.each(part.from, part.to))) { // backwards, so that few entries move
			r.release(e, free)
			x.set(u, part.n*RegionChunks+int64(e.index), chunk{})
		}
	}
}

func (x *index) removeRegion(u *unit, n int64, free func(slot)) {
	r := u.regions[n]
	if r == nil {
		return
	}
	for _, e := range r.entries {
		r.release(e, free)
	}
	x.recount(n, r.tally(), tally{})
	delete(u.regions, n)
	u.changed[n] = struct{}{}
	u.unstack(n, r)
}

func (x *index) drop(id cluster.UnitID, free func(slot)) {
	if u := x.units[id]; u != nil {
		u.stack = nil
		for _, n := range slices.Sorted(maps.Keys(u.regions)) {
			x.removeRegion(u, n, free)
		}
		delete(x.units, id)
		x.changed[id] = struct{}{}
	}
}
