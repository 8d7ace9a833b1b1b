package replica

import (
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// When a primary dies with writes in flight, the copies that stay may have different heads. Were the lower one dropped,
// the loss of one server would leave three copies on one. So each copy of such a unit keeps a tail: the last changes, which
// another current copy may lack. A primary replays its tail to a secondary that is lower. See compare.go.
//
// A head names one change, and with it all before it. So a copy whose head is in the tail is a prefix of this
// one, and stays so as it gets the very changes that it missed, in order, each with its stamp and its term.
// A replay gives no consent. The session is opened again afterwards, and goes on only if the heads are then equal.
//
// A tail also serves a copy that has been dropped: see catchup.go. For that each of two copies keeps one too, and
// for a while after a drop no change leaves it. A deputy's log begins with it, since a primary that crashes may lack
// what its secondary has: see deputy_session.go.
//
// Tails are in memory, and may be forgotten at any time. That costs a resync, and never data.

const (
	// tailOverhead is about what a change takes beside its data.
	tailOverhead = 256
	// A dropped copy is awaited for awaitedSweeps, or until the tail has maxAwaitedBytes. A replay is not paced, and
	// sends a block as often as it was written. So a refill is the better way for a copy that has missed more.
	// The bound has room for one whole chunk. At 8 MiB, the replays of a returning server stalled clients for over 100 ms.
	awaitedSweeps   = 10
	maxAwaitedBytes = cluster.ChunkSize * 5 / 4
	// A hiccup gets more. Its replay is a moment's writes, and unlike a refill it need not wait for a deputy that has paused too.
	maxHiccupBytes, hiccupKeptFor = 8 * cluster.ChunkSize, 2 * wire.Hiccup
)

// tail ends at the copy's head, unless it is empty.
type tail struct {
	*env
	changes fifo.Queue[tailChange]
	bytes   int // the weight of those
	// awaited lists the stale copies for which changes are kept, in the order of their drops.
	awaited []awaitedCopy
	// overflowed is set while it lacks changes that are not known to be agreed, for want of memory.
	overflowed bool
	// keptFor is the epoch that named a deputy whose log begins where the tail does, and which has yet to be sent it.
	keptFor cluster.Epoch
	// followsRefill is set from a refill's catch-up point, which brings no tail, until the log counts the copy.
	followsRefill bool
	// idle is set from a Sweep until the next change.
	idle bool
}

type awaitedCopy struct {
	id cluster.NodeID
	// dropped is the epoch of the first record here that had it stale.
	dropped cluster.Epoch
	since   time.Time
	// from is the Seq up to which it is known to have the changes.
	from   uint64
	sweeps int
}

type tailChange struct {
	before wire.Receipt // the copy's mark
	term   cluster.Epoch
	msg    wire.Apply
	data   buf.Buf
}

func (c *tailChange) weight() int { return cap(c.data.B) + tailOverhead }

// logged aliases the change's data.
func (c *tailChange) logged() wire.LoggedChange {
	return wire.LoggedChange{Before: c.before, Term: c.term, Apply: c.msg, Data: c.data.B}
}

// remember takes the change that has just moved the head on from before.
func (l *local) remember(before cluster.Head, msg *wire.Apply, data buf.Buf) {
	t := &l.tail
	if !t.wanted() && l.gate.ops.Len() == 0 { // one at the gate may be taken back, and resumed
		t.keep(0)
		return
	}
	c := tailChange{l.previous, l.writingTerm, *msg, data.Retain()}
	c.msg.Detail = slices.Clone(msg.Detail)
	t.mustEndAt(before)
	t.changes.Push(c)
	t.bytes, t.idle = t.bytes+c.weight(), false
	t.trim(msg)
	tooMany := t.Host.HoldTail(c.weight())
	for len(t.awaited) > 0 && (tooMany || t.bytes > t.mostAwaited() || t.Host.TailsAreLarge()) {
		t.awaited = t.awaited[1:]
		t.trim(msg)
	}
	if tooMany {
		t.keep(0)
	}
	t.overflowed = tooMany || t.overflowed && t.changes.Len() <= int(msg.Unagreed)
}

// restore makes the copy's last changes its tail. A primary keeps them until its deputy has been sent them.
func (t *tail) restore(changes []wire.LoggedChange) {
	t.keep(0)
	for _, logged := range changes {
		c := tailChange{logged.Before, logged.Term, logged.Apply, buf.Buf{B: slices.Clip(logged.Data)}}
		t.changes.Push(c)
		t.bytes += c.weight()
		t.Host.HoldTail(c.weight())
	}
	if t.isPrimary() {
		t.keptFor = t.rec.Deputy.Named
	}
}

// mostAwaited bounds the tail while it is kept for the copy that was dropped first.
func (t *tail) mostAwaited() int {
	if t.now.Sub(t.awaited[0].since) < hiccupKeptFor {
		return maxHiccupBytes
	}
	return maxAwaitedBytes
}

// wanted reports whether another copy may come to need this one's changes. One that is not current may be counted, or relieve, at any moment.
func (t *tail) wanted() bool {
	return t.rec.levelsCopies() || t.rec.MayDropQuickly() || !t.rec.Current(t.Self) || len(t.awaited) > 0
}

// trim forgets the changes that every current or awaited copy has. It takes the newest.
func (t *tail) trim(last *wire.Apply) {
	if d := t.rec.Deputy; d != nil && d.Named == t.keptFor {
		return
	}
	needed := int(last.Unagreed) + 1
	if len(t.awaited) > 0 {
		needed = max(needed, int(last.Head.Seq-t.awaited[0].from))
	}
	t.keep(needed)
}

// allAgreed frees the tail of one of two copies at once, so that those take no more memory than their writes in flight.
func (t *tail) allAgreed() {
	if len(t.awaited) == 0 && !t.rec.levelsCopies() {
		t.keep(0)
		t.overflowed = false
	}
}

// allAgreed runs once every required copy has all that has been ordered. A secondary's tail is like this one's, and it
// would hear of that only with the next change. A small one is left to its Sweep, unless that server has too many.
func (p *primary) allAgreed() {
	t := &p.local.tail
	hadAny, wasLarge := t.changes.Len() > 0, t.isLarge()
	p.local.agreed.reach(p.local.head)
	if t.allAgreed(); !hadAny || t.changes.Len() > 0 {
		return
	}
	for _, f := range p.followers {
		if f.isSecondary() && (wasLarge || p.Host.Peer(f.id).Space().FreeTails) {
			f.send(&wire.Apply{Op: wire.ApplyAgreed}, buf.Buf{}, 0, nil)
		}
	}
}

// awaitDropped takes the record that a new one has just replaced.
func (l *local) awaitDropped(old *Record) {
	t, rec := &l.tail, l.rec
	if !rec.Current(l.Self) {
		t.awaited = nil
		return
	}
	t.followsRefill = false
	t.awaited = slices.DeleteFunc(t.awaited, func(a awaitedCopy) bool { return !rec.stale(a.id) })
	for _, id := range rec.Stale {
		if old.Current(id) {
			t.awaited = append(t.awaited, awaitedCopy{id: id, dropped: rec.Epoch, since: l.now, from: l.head.Seq - uint64(t.changes.Len())})
		}
	}
}

// giveUp stops keeping changes for a stale copy.
func (t *tail) giveUp(id cluster.NodeID) {
	t.awaited = slices.DeleteFunc(t.awaited, func(a awaitedCopy) bool { return a.id == id })
}

// mustEndAt stops the process if a change has moved the head and was not remembered. A replay would pass over it.
func (t *tail) mustEndAt(head cluster.Head) {
	if all := t.changes.All(); len(all) > 0 && all[len(all)-1].msg.Head != head {
		panic("replica: a tail has a gap")
	}
}

// keep forgets all but the last n changes.
func (t *tail) keep(n int) {
	for t.changes.Len() > n {
		t.free(t.changes.Pop())
	}
}

// backTo forgets the changes after a head.
func (t *tail) backTo(head cluster.Head) {
	for range t.changes.Len() {
		if c := t.changes.Pop(); c.msg.Head.Compare(head) <= 0 {
			t.changes.Push(c)
		} else {
			t.free(c)
		}
	}
}

func (t *tail) free(c tailChange) {
	t.bytes -= c.weight()
	t.Host.HoldTail(-c.weight())
	t.out.release(c.data)
}

// after returns the changes that follow another copy's head, or none if the tail does not reach back to that.
// A copy with no head may be half filled, unless it is trusted.
func (t *tail) after(head cluster.Head, trusted bool) []tailChange {
	all := t.changes.All()
	first := slices.IndexFunc(all, func(c tailChange) bool { return c.before.Head == head })
	if first < 0 || head == (cluster.Head{}) && !trusted {
		return nil
	}
	return all[first:]
}

// isLarge reports whether the tail's memory is worth a probe. A small one waits for the link's
// routine probes, or at a light load each write would cost more pings than it has messages.
func (t *tail) isLarge() bool { return t.bytes > 32<<10 }

// Sweep frees the tail of a unit that has been idle since the last Sweep. Each change says how
// many before it are still needed, but nothing follows the last. The caller sweeps about once a second.
func (r *Replica) Sweep() {
	t, p, following := &r.local.tail, &r.primary, r.receiver.following
	if t.changes.Len() == 0 {
		return
	}
	for i := range t.awaited {
		t.awaited[i].sweeps++
	}
	t.awaited = slices.DeleteFunc(t.awaited, func(a awaitedCopy) bool { return a.sweeps >= awaitedSweeps })
	var settled bool
	switch {
	case len(t.awaited) > 0:
	case t.rec.MayRelieve(t.Self) && following == nil: // the next deputy's log would begin with it
	case !t.rec.Current(t.Self) && following == nil || !t.rec.MayDropQuickly():
		settled = true
	case p.leading:
		committed, _ := p.consent()
		settled = p.inStep() && committed >= p.lastOrdered
	case following != nil: // a primary that lives has dealt with any copy that lagged, unless it has restarted. See also stuck.go
		settled = t.Host.Peer(following.primary.ID).Answers() && !r.receiver.replaced(following.primary.ID, following.session)
		if !settled && t.isLarge() {
			t.out.push(Probe{following.primary.ID})
		}
	}
	if t.idle && settled {
		t.keep(0)
	}
	t.idle = true
}
