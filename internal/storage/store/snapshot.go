package store

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// snapshot is the index, or what changed in it, at one journal position.
// Taking one copies no entries: it freezes regions, which are copied when next changed.
type snapshot struct {
	// anew means that it is whole because the index file is in doubt.
	whole, anew bool
	// runs means that the format lets a run be saved as one entry, and a chunk with its bad blocks.
	runs  bool
	units []unitSnapshot
}

type unitSnapshot struct {
	id      cluster.UnitID
	fate    fate
	head    cluster.Head
	writers writers.Table
	terms   cluster.Terms
	layers  *cluster.LayerTable // nil if it has had none
	regions map[int64]*region   // nil for one that was removed
	reached cluster.Head
	missing map[int64]Missing // nil if the items before say it all
	changes changesSnapshot
	recent  recentWrites

	pendingReplicas cluster.PendingReplicas
}

// fate says how an item of the index file relates to the items before it.
type fate uint64

const (
	amended fate = iota
	replaced
	removed
)

// snapshot takes one, after which nothing counts as changed.
func (x *index) snapshot(whole bool) snapshot {
	s := x.preview(whole)
	for _, us := range s.units {
		for _, r := range us.regions {
			if r != nil {
				r.frozen = true
			}
		}
		if u := x.units[us.id]; u != nil {
			u.fresh, u.missing.changed = false, false
			u.changes.replaced, u.changes.unsaved = false, nil
			clear(u.changed)
		}
	}
	clear(x.changed)
	return s
}

// preview returns what snapshot would. That is good only until the index next changes.
func (x *index) preview(whole bool) snapshot {
	s := snapshot{whole: whole}
	ids := maps.Keys(x.changed)
	if whole {
		ids = maps.Keys(x.units)
	}
	for _, id := range slices.Sorted(ids) {
		u := x.units[id]
		if u == nil {
			s.units = append(s.units, unitSnapshot{id: id, fate: removed})
			continue
		}
		us := unitSnapshot{id: id, head: u.head, writers: u.writers.Clone(), terms: u.terms, regions: map[int64]*region{}}
		us.reached, us.missing = u.reached, u.missing.snapshot(whole || u.fresh)
		us.changes = u.changes.snapshot(whole || u.fresh)
		us.recent, us.pendingReplicas = u.recent.clone(), u.pendingReplicas
		if u.stack != nil {
			us.layers = new(u.stack.table)
		}
		numbers := maps.Keys(u.changed)
		if whole || u.fresh {
			us.fate, numbers = replaced, maps.Keys(u.regions)
		}
		for n := range numbers {
			us.regions[n] = u.regions[n]
		}
		s.units = append(s.units, us)
	}
	return s
}

// The kinds of item in the index file. The others follow their unit's item. Format 1 has only the first two.
const (
	unitItem = iota
	regionItem
	// reachedItem has the highest head, where that is not the present one.
	reachedItem
	// completeItem forgets a unit's missing blocks. A provenItem, or in format 2 a missingItem, for each chunk that has some follows.
	completeItem
	missingItem
	// termsItem has the terms, if there are any.
	termsItem
	// logItem begins or ends a ChangeLog, and each changeItem sets one of its chunks.
	logItem
	changeItem
	// recentItem has the recent writes, if there are any.
	recentItem
	// provenItem is a missingItem with proofs.
	provenItem
	// marksItem has the marks of the writers' numbers, if there are any.
	marksItem
	// writtenItem has the Written of the writers' table, unless that is zero.
	writtenItem
	// layersItem replaces the layer table.
	layersItem
	// pendingReplicasItem has the pending replicas, if there are any.
	pendingReplicasItem
	// fencedItem has the numbers of fenced writers, if they are kept.
	fencedItem
)

// The flags on an entry's index say which masks follow: that of its stored blocks, and that of its zeroed ones.
// A split comes after them. From format 5 an entry may be a run, which has no masks, and its length where the salt would be.
const (
	sparseFlag = 1 << 15
	hidingFlag = 1 << 14
	splitFlag  = 1 << 13
	runFlag    = 1 << 12
	// badFlag, from format 5, adds a last mask: that of the chunk's bad blocks.
	badFlag = 1 << 11
)

// items yields the snapshot's encoding, in a buffer that it reuses.
func (s snapshot) items() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var b []byte
		for _, u := range s.units {
			b = appendNumbers(b[:0], unitItem, uint64(u.id), uint64(u.fate), uint64(u.head.Epoch), u.head.Seq)
			b = appendTable(b, &u.writers)
			if hasMarks(&u.writers) {
				b = appendMarks(appendNumbers(b, marksItem, uint64(u.id)), &u.writers)
			}
			if u.writers.Written != 0 {
				b = appendNumbers(b, writtenItem, uint64(u.id), uint64(u.writers.Written))
			}
			if u.writers.Fenced != nil {
				b = appendFenced(appendNumbers(b, fencedItem, uint64(u.id)), &u.writers)
			}
			if u.reached != u.head {
				b = appendNumbers(b, reachedItem, uint64(u.id), uint64(u.reached.Epoch), u.reached.Seq)
			}
			if len(u.terms) > 0 {
				b = appendTerms(appendNumbers(b, termsItem, uint64(u.id)), u.terms)
			}
			if len(u.pendingReplicas.Servers) > 0 {
				b = appendPendingReplicas(appendNumbers(b, pendingReplicasItem, uint64(u.id)), u.pendingReplicas)
			}
			if u.layers != nil {
				b = appendLayers(appendNumbers(b, layersItem, uint64(u.id)), *u.layers)
			}
			if u.missing != nil && u.fate == amended {
				b = appendNumbers(b, completeItem, uint64(u.id))
			}
			if len(u.recent.writes) > 0 {
				b = appendRecent(appendNumbers(b, recentItem, uint64(u.id)), u.recent)
			}
			if u.changes.replaces {
				b = appendLogStart(appendNumbers(b, logItem, uint64(u.id)), &u.changes.ChangeLog)
			}
			if !yield(b) {
				return
			}
			for _, n := range slices.Sorted(maps.Keys(u.changes.Chunks)) {
				b = appendChange(appendNumbers(b[:0], changeItem, uint64(u.id)), n, u.changes.Chunks[n])
				if !yield(b) {
					return
				}
			}
			for _, n := range slices.Sorted(maps.Keys(u.missing)) {
				m := u.missing[n]
				b = appendNumbers(b[:0], provenItem, uint64(u.id), uint64(n), uint64(m.Since.Epoch), m.Since.Seq, uint64(m.Version))
				if b = encodeProofs(appendMask(b, m.Blocks), m.Earlier); !yield(b) {
					return
				}
			}
			for _, n := range slices.Sorted(maps.Keys(u.regions)) {
				b = appendNumbers(b[:0], regionItem, uint64(u.id), uint64(n))
				if b = appendRegion(b, u.regions[n], u.fate == replaced, s.runs); !yield(b) {
					return
				}
			}
		}
	}
}

func appendRegion(b []byte, r *region, whole, runs bool) []byte {
	if r == nil {
		return appendNumbers(b, uint64(removed), 0)
	}
	f, entries := replaced, r.entries
	switch {
	case !whole && !r.fresh:
		f, entries = amended, r.changedEntries(runs)
	case !runs && r.blanks > 0:
		entries = slices.Collect(r.each(0, RegionChunks))
	}
	b = appendNumbers(b, uint64(f), uint64(len(entries)))
	for _, e := range entries {
		switch {
		case e.version == 0:
			b = appendEntry(b, e, 0)
		case runs && r.isRun(e):
			b = appendEntry(b, e, runFlag)
		default:
			b = appendChunk(b, e, r.expand(e), runs)
		}
	}
	return b
}

// changedEntries returns those of the chunks that were set since the last snapshot. One that is absent has no version.
func (r *region) changedEntries(runs bool) (entries []entry) {
	for w, word := range r.changed {
		for ; word != 0; word &= word - 1 {
			e := entry{index: uint16(w*64 + bits.TrailingZeros64(word))}
			if at, found := r.find(e.index); found {
				e = r.entries[at].over(e.index, e.index+1)
			}
			last := len(entries) - 1
			if runs && last >= 0 && r.continues(entries[last], e) {
				entries[last] = e.over(entries[last].index, e.end())
			} else {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

func appendEntry(b []byte, e entry, flags uint64) []byte {
	b = le.AppendUint16(b, e.index|uint16(flags))
	return le.AppendUint16(le.AppendUint32(le.AppendUint64(b, uint64(e.version)), uint32(e.slot)), e.salt)
}

func appendChunk(b []byte, e entry, c chunk, savesBad bool) []byte {
	hasBad := savesBad && !c.bad.Empty()
	sparse := c.version != 0 && c.blocks != fullMask
	flags := bit(sparse)*sparseFlag | bit(!c.zeroed.Empty())*hidingFlag | bit(c.split != nil)*splitFlag | bit(hasBad)*badFlag
	b = appendEntry(b, e, flags)
	if sparse {
		b = appendMask(b, c.blocks)
	}
	if !c.zeroed.Empty() {
		b = appendMask(b, c.zeroed)
	}
	if c.split != nil {
		b = appendMask(appendNumbers(b, uint64(c.split.slot), uint64(c.split.salt)), c.split.homed)
	}
	if hasBad {
		b = appendMask(b, c.bad)
	}
	return b
}

// chunks reads an entry, which says that the chunks from index up to end are c.
func (d *decoder) chunks() (index, end int64, c chunk) {
	b := d.bytes(entrySize)
	c = chunk{version: Version(le.Uint64(b[2:])), place: place{slot(le.Uint32(b[10:])), le.Uint16(b[14:])}}
	if le.Uint16(b)&sparseFlag != 0 {
		c.blocks = d.mask()
	} else if c.version != 0 {
		c.blocks = fullMask
	}
	if le.Uint16(b)&hidingFlag != 0 {
		c.zeroed = d.mask()
	}
	if le.Uint16(b)&splitFlag != 0 {
		c.split = &split{d.place(), d.mask()}
	}
	if le.Uint16(b)&badFlag != 0 {
		c.bad = d.mask()
	}
	index = int64(le.Uint16(b) &^ (sparseFlag | hidingFlag | splitFlag | runFlag | badFlag))
	end = index + 1
	if le.Uint16(b)&runFlag != 0 {
		end += int64(c.salt)
		c.blocks, c.zeroed, c.salt = Mask{}, fullMask, 0
		d.require(c.slot == noSlot)
	}
	d.require(c.slot != noSlot || c.version != 0 && c.salt == 0 && c.split == nil)
	d.require(end <= RegionChunks && c.blocks.And(c.zeroed).Empty() && c.bad.Without(c.blocks).Empty())
	d.require(c.slot <= maxSlot || c.slot == noSlot && c.blocks.Empty())
	return index, end, c
}

// load applies items of the index file, before anyone else uses the index.
func (x *index) load(items []byte) error {
	d := decoder{rest: items}
	ignore := func(slot) {}
	for d.more() {
		switch kind, id := d.atMost(fencedItem), cluster.UnitID(d.number()); kind {
		case unitItem:
			f, head, table := fate(d.atMost(uint64(removed))), d.head(), d.table()
			if f != amended {
				x.drop(id, ignore)
			}
			if f != removed {
				u := x.touch(id)
				u.setHead(head)
				u.writers, u.terms, u.pendingReplicas = table, nil, cluster.PendingReplicas{}
			}
		case regionItem:
			u, n := x.touch(id), int64(d.atMost(allChunks/RegionChunks-1))
			if fate(d.atMost(uint64(removed))) != amended {
				x.removeRegion(u, n, ignore)
			}
			for range d.count() {
				for index, end, c := d.chunks(); index < end && !d.bad; index++ {
					x.set(u, n*RegionChunks+index, c)
				}
			}
		case reachedItem:
			u, reached := x.touch(id), d.head()
			d.require(reached.Compare(u.head) >= 0)
			u.reached = reached
		case completeItem:
			x.touch(id).missing = missingChunks{}
		case missingItem, provenItem:
			chunk, m := int64(d.atMost(allChunks-1)), Missing{Since: d.head(), Version: Version(d.number()), Blocks: d.mask()}
			if kind == provenItem {
				m.Earlier = d.proofs()
			}
			x.touch(id).missing.set(chunk, m)
		case marksItem:
			d.marksInto(&x.touch(id).writers)
		case fencedItem:
			d.fencedInto(&x.touch(id).writers)
		case writtenItem:
			x.touch(id).writers.Written = cluster.Generation(d.number())
		case termsItem:
			x.touch(id).terms = d.terms()
		case layersItem:
			x.touch(id).setLayers(d.layers())
		case pendingReplicasItem:
			x.touch(id).pendingReplicas = d.pendingReplicas()
		case recentItem:
			x.touch(id).recent = d.recent()
		case logItem:
			x.touch(id).changes.replace(d.logStart())
		case changeItem:
			d.changeInto(&x.touch(id).changes.ChangeLog)
		}
	}
	if d.bad {
		return damaged("the index file makes no sense")
	}
	return nil
}
