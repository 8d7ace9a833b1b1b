package replica

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// A dropped copy is not always a prefix of its deputy's log. As a primary it may have ordered writes that its successor never
// got, and so have forked. Or a refill has begun, and made it a mixture. It can still relieve the primary, by mending itself:
// it applies the log to its blocks as they are, from the last mark that the two have in common.
//
// # Why a mended copy is a prefix of the log
//
// The changes that it applies are writes and trims, in the log's order, each of which leaves its blocks the same whatever they held.
// So once it has come to some point of the log, each block that the log has changed since the common mark is right. The others are
// right unless the copy has changed them in another way, and it takes a head again only when the log has covered all those:
//
//   - A write of its own is covered by one with the same stamp and range. Its gateway has most likely repeated it.
//     If the primary has failed before that, the copy repeats the write itself: see surplus.go.
//   - What a refill has sent is covered once the log has the primary's change, in that term, after which it was sent.
//
// Nothing else can be covered, nor can the copy mend across a change of its layers. It then waits for the primary, as any stale copy does.
//
// A primary that lives is as good as its log. So a forked copy mends itself in a catch-up too, where a refill would have to wait
// for the writes in flight, and so for the deputy. It refuses a catch-up point until it has been covered.
//
// A copy that has had a catch-up point may be counted at any time in that epoch, so it then begins no mending. And a
// mending closes the session as it begins, so no catch-up point comes during one.
//
// Until it is covered it has no head, and its chunks take new versions. So if it crashes or gives up, it is an ordinary half-filled copy.
// model/deputy.pml checks this, and journal/design/mending-from-the-log.md has the choices.

// briefRefill is the most changes that a refill may be ahead, if a mere hiccup of the primary is to undo it by a mending.
const briefRefill = 256

// origin is what a dropped copy was when it last had a head, and what has reached its blocks since. It is only in memory.
type origin struct {
	named cluster.Epoch // as its deputy was
	// changes are its last ones. marks has the mark before each, and then the one after the last.
	changes []wire.LoggedChange
	marks   []wire.Receipt

	writers writers.Table
	terms   cluster.Terms
	layers  cluster.LayerTable
	pending cluster.PendingReplicas
	// refilledTo has, for each term that has sent it anything, the Seq of that primary's head.
	refilledTo map[cluster.Epoch]uint64
}

// noteOrigin runs before the copy gives up its head. If it has none, it keeps the origin that it has.
func (l *local) noteOrigin() {
	if l.head == (cluster.Head{}) {
		return
	}
	if l.origin = nil; !l.rec.MayRelieve(l.Self) || l.rec.Incomplete {
		return
	}
	o := &origin{named: l.rec.Deputy.Named, writers: l.writers.Clone(), terms: l.terms, layers: l.layers,
		pending: l.pendingReplicas, refilledTo: map[cluster.Epoch]uint64{}}
	for _, c := range l.tail.changes.All() {
		o.changes = append(o.changes, wire.LoggedChange{Apply: c.msg, Data: slices.Clone(c.data.B)})
		o.marks = append(o.marks, c.before)
	}
	o.marks, l.origin = append(o.marks, l.mark()), o
}

// reviewOrigin runs at each new record.
func (l *local) reviewOrigin() {
	if o := l.origin; o != nil && (!l.rec.MayRelieve(l.Self) || l.rec.Deputy.Named != o.named || l.rec.Incomplete) {
		l.origin = nil
	}
}

// noteRefill takes a change of a refill, before it is applied.
func (l *local) noteRefill(c *Change) {
	reached := c.TakeReached()
	spoilsBlocks := c.Chunk != nil && !store.Mask(c.Chunk.Bad).Empty()
	if reached == 0 || spoilsBlocks {
		l.origin = nil
	} else if o := l.origin; o != nil {
		o.refilledTo[l.writingTerm] = max(o.refilledTo[l.writingTerm], reached)
	}
}

// refillIsBrief reports whether little would be undone.
func (o *origin) refillIsBrief() bool {
	isFar := func(seq uint64) bool { return seq > o.marks[0].Head.Seq+uint64(len(o.changes))+briefRefill }
	return !slices.ContainsFunc(slices.Collect(maps.Values(o.refilledTo)), isFar)
}

// mending is one attempt, which begins at the origin.
type mending struct {
	*local
	from *origin
	// at is how far it has come in the log.
	at wire.Receipt
	// begun is set once the common mark has been found. These are then what the log has yet to cover, and the terms up to at.
	begun      bool
	surplus    []surplusWrite
	refilledTo map[cluster.Epoch]uint64
	newTerms   cluster.Terms
	// versions has the primary's as of at, for the chunks that have been written.
	versions map[int64]store.Version
}

// newMending returns nil if the copy cannot mend.
func (l *local) newMending() *mending {
	o := l.origin
	if o == nil || !l.layers.Equal(o.layers) || o.layers.Layers.Merging() != 0 {
		return nil
	}
	return &mending{local: l, from: o, at: o.marks[0], versions: map[int64]store.Version{}}
}

// seek takes the log's changes in turn, until one is not the copy's own. The mending begins there.
// wire.Corrupt, here and below, means that the log is of no use.
func (m *mending) seek(c *wire.LoggedChange) wire.Code {
	marks := m.from.marks
	common := slices.IndexFunc(marks, func(own wire.Receipt) bool { return sameMark(own, c.Before) })
	after := markAfter(c.Before, c.Term, &c.Apply)
	switch {
	case common < 0:
		return wire.Corrupt
	case common == len(marks)-1 || !sameMark(marks[common+1], after):
		return m.begin(common)
	}
	m.at = after
	return wire.OK
}

// begin gives up the head. The writer table keeps the stamps of the surplus, which the log will add to it anyway.
func (m *mending) begin(common int) wire.Code {
	o := m.from
	var surplus []surplusWrite
	for _, c := range o.changes[common:] {
		surplus = append(surplus, surplusWrite{LoggedChange: c})
	}
	surplusBeganTerm := len(surplus) > 0 && (len(o.terms) == 0 || o.terms[len(o.terms)-1].Inherited.Compare(o.marks[common].Head) >= 0)
	if surplusBeganTerm || slices.ContainsFunc(surplus, func(c surplusWrite) bool { return !isClientsWrite(&c.Apply) }) {
		return wire.Corrupt
	}
	forgetHead := store.Op{Kind: store.SetState, Writers: new(o.writers.Clone()), Terms: new(o.terms),
		PendingReplicas: new(o.pending), Log: store.EndLog}
	if code := m.submit(&forgetHead, then{}); code != wire.OK {
		return code
	}
	m.begun, m.at, m.surplus, m.refilledTo, m.newTerms = true, o.marks[common], surplus, maps.Clone(o.refilledTo), o.terms
	return wire.OK
}

func isClientsWrite(c *wire.Apply) bool {
	return (c.Op == wire.ApplyWrite || c.Op == wire.ApplyZero) && c.Writer.Generation != 0
}

// redo takes the log's next change, and its op.
func (m *mending) redo(c *wire.LoggedChange, op *store.Op) wire.Code {
	if !sameMark(c.Before, m.at) || op.Layers != nil || op.Kind == store.Relink {
		return wire.Corrupt
	}
	if op.Head = (cluster.Head{}); op.Version != 0 {
		op.Version = m.Host.NewVersion()
	}
	if code := m.submit(op, then{}); code != wire.OK {
		return code
	}
	m.noteVersion(op, store.Version(c.Version))
	m.from.refilledTo[c.Term] = max(m.from.refilledTo[c.Term], c.Head.Seq) // a later attempt must cover this one too
	if terms := m.newTerms.With(cluster.Term{Since: c.Term, Inherited: m.at.Head, Wrote: changesData(op)}); terms != nil {
		m.newTerms = terms
	}
	m.at = markAfter(c.Before, c.Term, &c.Apply)
	m.coverSurplus(c)
	if m.refilledTo[c.Term] <= c.Head.Seq {
		delete(m.refilledTo, c.Term)
	}
	return wire.OK
}

// noteVersion leaves out the chunks that a trim may have made absent. A fresh version only costs those a copy.
func (m *mending) noteVersion(op *store.Op, logged store.Version) {
	chunk := op.Offset / cluster.ChunkSize
	switch {
	case op.Length >= cluster.ChunkSize:
		maps.DeleteFunc(m.versions, func(c int64, _ store.Version) bool { return chunk <= c && c < chunk+op.Length/cluster.ChunkSize })
	case len(op.Data.B) > 0, op.Length > 0 && m.versions[chunk] != 0:
		m.versions[chunk] = logged
	}
}

func (m *mending) isCovered() bool { return m.begun && len(m.surplus) == 0 && len(m.refilledTo) == 0 }

// end gives the chunks their true versions, and the copy its head.
func (m *mending) end() wire.Code { return m.endAt(m.at.Head) }

func (m *mending) endAt(head cluster.Head) wire.Code {
	for _, chunk := range slices.Sorted(maps.Keys(m.versions)) {
		restamp := store.Op{Kind: store.SetChunk, Offset: chunk * cluster.ChunkSize, Version: m.versions[chunk], Patch: true}
		if code := m.submit(&restamp, then{}); code != wire.OK {
			return code
		}
	}
	code := m.submit(&store.Op{Kind: store.SetState, Head: head, Terms: new(m.newTerms)}, then{})
	if code == wire.OK {
		m.origin = nil
	}
	return code
}

// mendInSession begins a mending if the copy has forked where its primary's term began. The session has just opened.
func (v *receiver) mendInSession(open *wire.Open) (begun bool) {
	l := v.local
	isFork := func(c tailChange) bool { return sameMark(c.before, *open.Inherited) && c.term < open.Term }
	if v.following == nil || open.Inherited == nil || v.caughtUpIn == v.rec.Epoch {
		return false
	}
	common := slices.IndexFunc(l.tail.changes.All(), isFork)
	if common < 0 {
		return false
	}
	l.noteOrigin()
	m := l.newMending()
	if m == nil || m.begin(common) != wire.OK {
		return false
	}
	v.following.mending, v.trust.trusted = m, false
	return true
}

// mend takes the next change of such a session.
func (v *receiver) mend(c *Change) wire.Code {
	m := v.following.mending
	if !isOrdered(c.Op) {
		return wire.NoSession
	}
	var op store.Op
	code := v.toOp(c, &op)
	if code == wire.OK {
		code = m.redo(&wire.LoggedChange{Before: m.at, Term: v.local.writingTerm, Apply: c.Apply, Data: c.Data.B}, &op)
	}
	if code == wire.OK && m.isCovered() {
		code, v.following.mending = m.end(), nil
	}
	return code
}
