package replica

import (
	"slices"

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
// Tails are in memory, and may be forgotten at any time. That costs a resync, and never data.

// tailOverhead is about what a change takes beside its data.
const tailOverhead = 256

// tail ends at the copy's head, unless it is empty.
type tail struct {
	*env
	changes fifo.Queue[tailChange]
	// idle is set from a Sweep until the next change.
	idle bool
}

type tailChange struct {
	before cluster.Head
	term   cluster.Epoch
	msg    wire.Apply
	data   buf.Buf
}

func (c *tailChange) weight() int { return cap(c.data.B) + tailOverhead }

// remember takes the change that has just moved the head on from before.
func (l *local) remember(before cluster.Head, msg *wire.Apply, data buf.Buf) {
	t := &l.tail
	if !l.rec.keepsTails() {
		t.keep(0)
		return
	}
	c := tailChange{before, l.writingTerm, *msg, data.Retain()}
	c.msg.Detail = slices.Clone(msg.Detail)
	t.mustEndAt(before)
	t.keep(int(msg.Unagreed))
	t.changes.Push(c)
	t.idle = false
	if tooMany := t.Host.HoldTail(c.weight()); tooMany {
		t.keep(0)
	}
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
		c := t.changes.Pop()
		t.Host.HoldTail(-c.weight())
		t.out.release(c.data)
	}
}

// after returns the changes that follow another copy's head, or none if the tail does not reach back to that.
// A copy with no head may be half filled, unless it is trusted.
func (t *tail) after(head cluster.Head, trusted bool) []tailChange {
	all := t.changes.All()
	first := slices.IndexFunc(all, func(c tailChange) bool { return c.before == head })
	if first < 0 || head == (cluster.Head{}) && !trusted {
		return nil
	}
	return all[first:]
}

// replay sends a secondary the changes that it lacks.
func (f *follower) replay(changes []tailChange) {
	f.state = replaying
	for i, c := range changes {
		if i == 0 || c.term != changes[i-1].term {
			f.send(&wire.Apply{Op: wire.ApplyTerm, Head: cluster.Head{Epoch: c.term}}, buf.Buf{}, 0, nil)
		}
		f.send(&c.msg, c.data, 0, nil)
	}
}

// isLarge reports whether the tail's memory is worth a probe. A small one waits for the link's
// routine probes, or at a light load each write would cost more pings than it has messages.
func (t *tail) isLarge() bool {
	bytes := 0
	for _, c := range t.changes.All() {
		bytes += c.weight()
	}
	return bytes > 32<<10
}

// Sweep frees the tail of a unit that has been idle since the last Sweep. Each change says how
// many before it are still needed, but nothing follows the last. The caller sweeps about once a second.
func (r *Replica) Sweep() {
	t, p, following := &r.local.tail, &r.primary, r.receiver.following
	if t.changes.Len() == 0 {
		return
	}
	var settled bool
	switch {
	case !t.rec.Current(t.Self) && following == nil || t.rec.Alone():
		settled = true
	case p.leading:
		committed, _ := p.consent()
		settled = p.inStep() && committed >= p.lastOrdered
	case following != nil: // a primary that lives has dealt with any copy that lagged
		settled = t.Host.Peer(following.primary.ID).Answers()
		if !settled && t.isLarge() {
			t.out.push(Probe{following.primary.ID})
		}
	}
	if t.idle && settled {
		t.keep(0)
	}
	t.idle = true
}
