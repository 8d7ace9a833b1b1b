package replica

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Why a primary that restarts does not leave its dropped copy forked.
//
// A crash loses the gate and the tail. The dropped copy may have a change from that gate, or lack one that only that tail could have
// given to the log. Were the primary to go on, that copy could never take the log. But there are only two such times:
//
//   - From the drop until the log has the change that entered the deputy's epoch. The log then has all that came before.
//     A primary with nothing at its gate or in its tail ends this time at once, by a note on its own disk.
//     A deferred drop needs none while its server stays down, since it is asked for only with nothing at the gate or in the tail.
//   - While the copy is caught up, and so gets changes beside the deputy. The primary first lists it as a pending replica, on its
//     own disk. It withdraws the name by an ordinary change, which passes the gate once the log has all that came before.
//
// At those times the copy is still a partner, or is one again. So a restarted primary waits for it, as it would have a moment
// before the drop, or after the return. At their meeting each gives the other what that one lacks, from its memory.
// If both have restarted and they differ, the log is of no use, and the primary dismisses the deputy before it answers anything.
//
// model/deputy.pml checks this, and journal/design/a-restarted-primary-meets-its-dropped-copy.md has the choices.

// LogPage is the most that one answer to a TakeLog carries, so that clients' requests do not wait long behind it.
// A larger change goes alone, and so fits into link.MaxBody.
const LogPage = 256 << 10

// TailReply is an Output. It answers GiveTail.
type TailReply struct {
	Call    any
	Code    wire.Code
	Page    wire.LogPage
	Changes []byte
}

func (*TailReply) output() {}

// meeting is what a restarted primary has found out in this epoch.
type meeting struct {
	// logEnd is where the deputy's log ended, and logBegun whether there was one.
	logEnd   cluster.Head
	logBegun bool
	met      bool
}

// mustMeet reports whether a restarted primary that has taken the log must now hear from its dropped copy.
func (t *relief) mustMeet() bool {
	if t.meeting.met || t.state == behindLog || !t.trust.awaitsDeputy() || t.Host.Level() < returnLevel {
		return false
	}
	id := t.rec.lastDropped()
	dropped, deputy := t.Host.Node(id), t.Host.Node(t.rec.Deputy.Server)
	copyIsGone := !t.rec.MayRelieve(id) || t.rec.Deputy.OnlyRepairs || dropped == nil || dropped.Diskless || dropped.Failed || dropped.Removed
	deputyMustGo := t.restarted || deputy == nil || deputy.Joined != t.rec.Deputy.Joined
	isOnOldDisk := t.local.head.Compare(t.trust.needed()) < 0
	stayedIdle := t.rec.Deputy.WasDeferred && t.local.head == t.rec.Deputy.PrimaryFloor && dropped != nil && dropped.Down
	mayDiffer := t.meeting.logEnd.Epoch < t.rec.Deputy.Named && !t.local.listsSinceDrop(t.Self) && !stayedIdle || t.local.listsReturning()
	return mayDiffer && !copyIsGone && !deputyMustGo && !isOnOldDisk
}

// givesMeetingUp goes on without a copy that has restarted since its drop, and is down again. That copy has no tail to give,
// so the two count as copies that differ after a restart, and the deputy is dismissed.
func (t *relief) givesMeetingUp() bool {
	if dropped := t.Host.Node(t.rec.lastDropped()); dropped.Down && dropped.Joined > t.rec.Deputy.Named && !t.local.listsReturning() {
		t.meeting.met, t.local.uselessLog = true, t.rec.Deputy.Named
	}
	return t.meeting.met
}

// BeginsLog reports whether the copy leads beside a deputy whose log has yet to begin.
func (r *Replica) BeginsLog() bool {
	f := r.primary.deputy()
	return f != nil && !f.deputy.unfit && (!r.primary.alone || r.primary.awaitsEntry())
}

// meetAfter returns the head after which the primary wants the copy's changes. A log that ends below its own needs those between.
func (t *relief) meetAfter() cluster.Head {
	m := &t.meeting
	if t.recall.isOver || !m.logBegun || m.logEnd.Seq >= t.local.head.Seq || t.local.tail.changes.Len() > 0 {
		return t.local.head
	}
	return t.recall.after(m.logEnd)
}

// weighTail takes the dropped copy's mark, once the changes that came with it have been applied.
func (t *relief) weighTail(its wire.Receipt, advanced bool) {
	isLevel, isLower := sameMark(its, t.local.mark()), its.Head.Seq < t.local.head.Seq
	if t.meeting.met = isLevel || !advanced; t.meeting.met && !isLevel && (!isLower || !t.meeting.logBegun) {
		t.local.uselessLog = t.rec.Deputy.Named
	}
}

// GiveTail takes a TakeLog that has a Meeting, and answers it with a TailReply. The record in it has been adopted.
func (r *Replica) GiveTail(now time.Time, from cluster.NodeID, q *wire.TakeLog, call any) {
	t, v, reply := &r.relief, &r.receiver, &TailReply{Call: call, Code: wire.Busy}
	t.now = now
	if t.dropped || t.rec.Epoch != q.Epoch || from != t.rec.Primary || !t.rec.MayRelieve(t.Self) {
		t.out.push(reply)
		return
	}
	asker := wire.Session{Unit: q.Unit, Joined: q.Joined}
	if cmp.Or(cmp.Compare(q.Epoch, v.lastEpoch), asker.Compare(v.lastSession)) > 0 { // its earlier process adds nothing from here on
		v.close()
		v.lastEpoch, v.lastSession = q.Epoch, asker
	}
	if v.following == nil {
		t.storeTakenBack(*q.Meeting)
	}
	reply.Page.End, reply.Changes = t.local.mark(), pageOf(t.local.tail.after(q.After, true))
	if reply.Code = t.local.barrier(then{out: reply}); reply.Code != wire.OK {
		t.out.push(reply)
	}
}

// storeTakenBack stores the changes that this copy forgot as it was deposed, as far as its successor has them.
func (t *relief) storeTakenBack(upTo cluster.Head) {
	changes := t.local.gate.takenBack
	for i := range changes {
		c := &changes[i]
		if c.Head.Compare(upTo) <= 0 && sameMark(c.Before, t.local.mark()) && t.apply(c, false) != wire.OK {
			return
		}
	}
}

// pageOf encodes the first of some changes as a deputy would.
func pageOf(changes []tailChange) (page []byte) {
	for _, c := range changes {
		if len(page) > 0 && len(page)+len(c.data.B) > LogPage {
			break
		}
		logged := c.logged()
		page = append(logged.AppendHeader(page), logged.Data...)
	}
	return page
}

// listsSinceDrop reports whether a server has been listed as a pending replica since the deputy was named.
func (l *local) listsSinceDrop(id cluster.NodeID) bool {
	listed := &l.pendingReplicas
	return l.rec.HasDeputy() && listed.Epoch >= l.rec.Deputy.Named && slices.Contains(listed.Servers, id)
}

func (l *local) listsReturning() bool {
	return l.rec.HasDeputy() && l.listsSinceDrop(l.rec.lastDropped())
}

// relisted returns a list of pending replicas that has one of the unit's two servers, beside any others that still count.
func (l *local) relisted(listed *cluster.PendingReplicas, id cluster.NodeID) *cluster.PendingReplicas {
	isOneOfTheTwo := func(id cluster.NodeID) bool { return id == l.Self || id == l.rec.lastDropped() }
	return &cluster.PendingReplicas{Epoch: l.rec.Epoch, Servers: append(slices.DeleteFunc(slices.Clone(listed.Servers), isOneOfTheTwo), id)}
}

// isLevel reports whether a crash could lose nothing in which this copy and its partner differ.
func (l *local) isLevel() bool {
	return l.gate.ops.Len() == 0 && l.tail.changes.Len() == 0 && !l.tail.overflowed
}

// MayDeferDrop reports whether the copy could restart with no meeting, as the holder of a deferred drop does.
func (r *Replica) MayDeferDrop() bool { return r.local.isLevel() }

// noteLevelAtDrop runs as a primary takes on a deputy. If a crash could lose nothing in which the copies differ, the primary
// lists itself, which has no other effect. So an idle unit is ready for a restart at once, though its log may wait its turn for seconds.
func (p *primary) noteLevelAtDrop() {
	l := p.local
	isItsOwnDrop := p.trust.trusted && p.rec.Deputy.Named > p.Joined && l.head.Epoch < p.rec.Deputy.Named
	if l.isLevel() && isItsOwnDrop && !l.listsReturning() && p.Host.Level() >= returnLevel {
		_ = l.submit(&store.Op{Kind: store.SetState, Head: l.head, PendingReplicas: l.relisted(&l.pendingReplicas, p.Self)}, then{}) // if refused, a restart waits
	}
}

// listReturning lists the dropped copy, and reports whether that is on disk. If not, a step follows.
//
// The op goes ahead of those at the gate, which may be waiting for a late deputy. It is no change, and no other copy gets it.
func (l *local) listReturning() (stored bool) {
	if l.listsReturning() {
		return l.asides.Len() == 0
	}
	listed, gated := l.relisted(&l.pendingReplicas, l.rec.lastDropped()), l.gate.ops.All()
	if l.Store.Submit(store.Op{Kind: store.SetState, Unit: l.rec.ID, Head: l.headBefore(), PendingReplicas: listed}) != wire.OK {
		l.wantTick()
		return false
	}
	l.pendingReplicas = *listed
	l.asides.Push(l.submitted - opNumber(len(gated)))
	for i := range gated {
		if gated[i].before.pendingReplicas = *listed; gated[i].op.PendingReplicas != nil {
			gated[i].op.PendingReplicas = listed
		}
	}
	return false
}
