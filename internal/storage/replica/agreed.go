package replica

import (
	"slices"

	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A change is agreed once every required copy has it on disk. No failover can take it back from then on. A copy
// hears of that at no cost: each change says how many before it are not agreed, and a gateway that hedges passes on
// the last head that the primary has called agreed. A head names one change, and with it all before it.

// agreement lists the changes that this copy has, and does not know to be agreed.
type agreement struct {
	// head is the last that it does.
	head     cluster.Head
	unagreed fifo.Queue[unagreedChange]
	// written is the receipt of the last client's write among those before. The primary has given it, or a higher one.
	written wire.Receipt
}

type unagreedChange struct {
	head cluster.Head
	// shown is where a read would show it.
	shown span
	// horizon is the writer table's before it.
	horizon cluster.Generation
	// term is the one that took a client's write, and zero for any other change.
	term cluster.Epoch
}

// agreeToNext takes the oldest change that was not agreed.
func (a *agreement) agreeToNext() {
	c := a.unagreed.Pop()
	a.head = c.head
	if c.term != 0 {
		a.written = wire.Receipt{Head: c.head, Since: c.term}
	}
}

// span is a range of the unit, in every layer.
type span struct{ from, to int64 }

var wholeUnit = span{0, cluster.MaxUnitSize}

func (s span) overlaps(o span) bool { return s.from < o.to && o.from < s.to }

func (q *Request) span() (s span) {
	s.from, s.to = q.Range()
	return s
}

// startAt is for a copy that was found on the disk, or given its catch-up point. Nothing says where its last changes were.
func (a *agreement) startAt(head cluster.Head) {
	*a = agreement{}
	if head != (cluster.Head{}) {
		a.unagreed.Push(unagreedChange{head: head, shown: wholeUnit})
	}
}

// backTo forgets the changes after a head. None of those is agreed.
func (a *agreement) backTo(head cluster.Head) {
	for range a.unagreed.Len() {
		if c := a.unagreed.Pop(); c.head.Compare(head) <= 0 {
			a.unagreed.Push(c)
		}
	}
}

// reach takes a head that is agreed. One that is not of this copy's history says nothing.
func (a *agreement) reach(head cluster.Head) {
	at := slices.IndexFunc(a.unagreed.All(), func(c unagreedChange) bool { return c.head == head })
	for range at + 1 {
		a.agreeToNext()
	}
}

// covers reports whether all that a read would show is agreed.
func (a *agreement) covers(read span) bool {
	return !slices.ContainsFunc(a.unagreed.All(), func(c unagreedChange) bool { return c.shown.overlaps(read) })
}

// lastChange returns a head at or after the last change that a read would show.
func (a *agreement) lastChange(read span) cluster.Head {
	for _, c := range slices.Backward(a.unagreed.All()) {
		if c.shown.overlaps(read) {
			return c.head
		}
	}
	return a.head
}

// hasAgreedOnDisk reports whether a read of the store would show every change that is known to be agreed.
// A replay brings changes that were agreed long ago to a copy that was reverted, and those move its head before they reach its disk.
func (l *local) hasAgreedOnDisk() bool { return l.durableHead.Compare(l.agreed.head) >= 0 }

// agreedHorizon is the writer table's horizon as every required copy is known to have it.
func (l *local) agreedHorizon() cluster.Generation {
	if l.agreed.unagreed.Len() > 0 {
		return l.agreed.unagreed.Peek().horizon
	}
	return l.writers.Horizon
}

// noteChange takes an op that moves the head on or replaces the copy's history, before the rest of local shows it.
func (l *local) noteChange(op *store.Op, replacesHistory bool) {
	a := &l.agreed
	if replacesHistory {
		l.spoilHedges(wholeUnit)
		a.startAt(op.Head)
		return
	}
	for a.unagreed.Len() > 0 && a.unagreed.Peek().head.Seq+uint64(op.Unagreed) < op.Head.Seq {
		a.agreeToNext()
	}
	shown := l.shownBy(op)
	l.spoilHedges(shown)
	change := unagreedChange{head: op.Head, shown: shown, horizon: l.writers.Horizon}
	if op.Writer.Generation != 0 {
		change.term = l.writingTerm
	}
	a.unagreed.Push(change)
}

// shownBy returns where an op may change what a read finds. Of one that it does not know, that is everywhere.
func (l *local) shownBy(op *store.Op) span {
	_, from := cluster.SplitOffset(op.Offset)
	switch {
	case op.Layers != nil:
		if begun, ok := l.layers.Begin(op.Layers.Newest); ok && begun.Equal(*op.Layers) {
			return span{} // a snapshot begins an empty layer
		}
	case op.Kind == store.SetState:
		return span{}
	case op.Kind == store.Write, op.Kind == store.Zero:
		return span{from, from + max(op.Length, int64(len(op.Data.B)))}
	case op.Kind == store.Relink:
		return span{from, from + cluster.ChunkSize}
	}
	return wholeUnit
}
