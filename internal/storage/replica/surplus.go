package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// A primary may fail before it has logged the repeats of the writes with which the dropped copy has forked. Nothing
// would then cover that surplus (mend.go), and a wrong drop would have left the unit on the one copy that cannot write.
// So once the deputy has shut the primary out, the copy repeats those writes itself, after the log's end and in the same term.
//
// # Why that is safe
//
// A surplus write was never acknowledged, and to order it now is to take a request that the network has delayed. So it must pass
// what such a request would: the writer table at the log's end, and the fence. It holds whole blocks, which may have been merged
// with older data, so the log must also have left its blocks alone.
//
// The primary may have given the same heads to changes that it never logged, just as if it had been reverted with its memory.
// The salts tell the two apart (salts.go). So the copy takes its head and its salt in one op, once it has all the writes.
//
// The relief may fail, and the primary go on. The copy is then an ordinary forked one, and cannot pass for being ahead of the log:
// a primary answers nothing in a new session with its deputy until the log has entered that session's epoch (deputy_session.go).
//
// journal/design/a-primary-that-cannot-write.md has the choices.

// surplusWrite is one of a forked copy's own.
type surplusWrite struct {
	wire.LoggedChange
	// overtaken is set once the log has changed one of its blocks, or has given its number to another write.
	overtaken bool
}

func spanOf(c *wire.LoggedChange) span {
	_, from := cluster.SplitOffset(c.Offset)
	return span{from, from + max(c.Length, int64(len(c.Data)))}
}

// repeats reports whether two changes are one client's write. A repeat may have a higher low-water mark.
func repeats(a, b *wire.LoggedChange) bool {
	return sameNumber(a, b) && a.Writer.Mark == b.Writer.Mark && a.Op == b.Op && a.Offset == b.Offset && spanOf(a) == spanOf(b)
}

func sameNumber(a, b *wire.LoggedChange) bool {
	return a.Writer.Generation == b.Writer.Generation && a.Writer.Seq == b.Writer.Seq
}

// coverSurplus takes a change that has been redone.
func (m *mending) coverSurplus(logged *wire.LoggedChange) {
	m.surplus = slices.DeleteFunc(m.surplus, func(own surplusWrite) bool { return repeats(logged, &own.LoggedChange) })
	for i := range m.surplus {
		own := &m.surplus[i]
		own.overtaken = own.overtaken || spanOf(logged).overlaps(spanOf(&own.LoggedChange)) || sameNumber(logged, &own.LoggedChange)
	}
}

// lacksOnlyRepeats reports whether a mending has come to the end of a log, and a primary could take all of its surplus now.
// A copy that must check itself against every receipt does not try, since the new head would pass some that it should not.
func (t *relief) lacksOnlyRepeats(page wire.LogPage) bool {
	m, mustCheckItself := t.mending, t.restarted || t.rec.Deputy.PrimaryGivenUp
	if m == nil || !m.begun || len(m.refilledTo) > 0 || mustCheckItself || page.InDoubt {
		return false
	}
	isRefused := func(own surplusWrite) bool { // the table has had its stamp from the start, so Duplicate is no refusal
		ruling := t.local.writers.Rule(own.Writer)
		return own.overtaken || ruling == writers.Superseded || ruling == writers.Displaced || t.isFenced(&own.Apply)
	}
	reachesFloor := m.at.Head.Compare(t.trust.needed()) >= 0
	return sameMark(m.at, page.End) && reachesFloor && !slices.ContainsFunc(m.surplus, isRefused)
}

func (t *relief) isFenced(c *wire.Apply) bool {
	return isClientsWrite(c) && t.fence().Refuses(c.Writer.Generation)
}

// surplusIsFenced reports whether the copy has since heard of a fence against a write that it has repeated.
// The primary may have heard first, and have shown readers those blocks after the writer's release.
func (t *relief) surplusIsFenced() bool {
	return slices.ContainsFunc(t.local.tail.changes.All(), func(c tailChange) bool { return c.repeated && t.isFenced(&c.msg) })
}

// repeatSurplus ends such a mending. If the store refuses, the copy stays half filled.
func (t *relief) repeatSurplus() {
	m, l := t.mending, t.local
	term := m.newTerms[len(m.newTerms)-1].Since
	var repeated []tailChange
	for i, own := range slices.Clone(m.surplus) {
		c := own.LoggedChange
		c.Before, c.Term, c.Unagreed = m.at, term, uint32(i)
		c.Head, c.Version = cluster.Head{Epoch: m.at.Head.Epoch, Seq: m.at.Head.Seq + 1}, uint64(t.Host.NewVersion())
		change := t.changeOf(&c)
		var op store.Op
		if t.receiver.toOp(&change, &op) != wire.OK || m.redo(&c, &op) != wire.OK {
			return
		}
		repeated = append(repeated, tailChange{before: c.Before, term: term, msg: c.Apply, data: change.Data, repeated: true})
	}
	l.writingTerm = term
	takeHead := store.Op{Kind: store.Write, Head: m.at.Head, Version: store.Version(repeated[len(repeated)-1].msg.Version)}
	if m.endAt(cluster.Head{}) != wire.OK || l.submit(&takeHead, then{out: WantStep{}}) != wire.OK {
		return
	}
	l.agreed.startAt(l.head)
	for _, c := range repeated { // for the next deputy, and the other copy's catch-up
		l.tail.add(c)
	}
	t.mending = nil
}
