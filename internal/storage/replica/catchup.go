package replica

import (
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A copy that is dropped and soon returns is not refilled. It keeps its head, and the primary sends it the changes that
// it missed, from the tail, and then every later one. From its catch-up point on it is a learner like any other: it is
// required, stored as a pending replica, and counted. Whatever fails before that point, it can still be refilled.
//
// # Why a caught-up copy equals the primary
//
// It is a prefix of the primary's history, and gets the rest in order, as a secondary would have. Snapshots, merges, fences and a
// clone's fills are all changes in that order. Repairs are not, but a copy that misses blocks says so, and they are fetched.
//
// A head alone does not show a prefix. A learner may sync changes that no current copy keeps, and a primary that restarts
// in the same epoch gives their heads to others. So the copy's mark must be one that the primary's own copy has had:
//
//   - A term gives each head to one change, and follows one history. So equal heads that were reached in one term mean equal
//     copies. That is stricter than Terms.MayLack, which excuses changes that nobody was told of. Those must not stay either.
//   - Only a process that is reverted with its memory gives out a head twice in a term. The salts then differ.
//   - The copy must be trusted, unless it may relieve (return.go). One with no head may otherwise be half filled.
//   - An accepted loss replaces the history, so no catch-up crosses one.
//
// Which copies are awaited, and for how long, only decides who is refilled. journal/design/catch-up-from-the-tail.md has the choices.

// mark returns what tells the copy's history, up to its head, from any other.
func (l *local) mark() wire.Receipt {
	return wire.Receipt{Head: l.head, Since: l.terms.Reached(l.head), Tag: l.salts.newest()}
}

// sameMark reports whether two marks are of one history. A copy that has just been filled knows no salt.
func sameMark(a, b wire.Receipt) bool {
	return a.Head == b.Head && a.Since == b.Since && (a.Tag == b.Tag || a.Tag == 0 || b.Tag == 0)
}

// missedBy returns the changes that make a copy with some mark equal to this one, if the tail has them all.
func (l *local) missedBy(mark wire.Receipt) (missed []tailChange, found bool) {
	refillIsCheaper := mark.Head.Epoch < l.rec.Rollback.Epoch && !l.rec.HasDeputy()
	if mark.Head.Epoch < l.rec.Accepted || refillIsCheaper {
		return nil, false
	}
	return l.changesAfter(mark)
}

// changesAfter returns those since this copy had some mark, if the tail has them all.
func (l *local) changesAfter(mark wire.Receipt) (missed []tailChange, found bool) {
	if sameMark(mark, l.mark()) {
		return nil, true
	}
	l.tail.mustEndAt(l.head)
	missed = l.tail.after(mark.Head, true)
	return missed, missed != nil && sameMark(mark, missed[0].before)
}

// mayCatchUp reports whether a stale copy is worth asking for its mark.
func (p *primary) mayCatchUp(id cluster.NodeID) bool {
	if p.returnsThroughLog(id) {
		return !p.chase.needsRefill
	}
	t := &p.local.tail
	i := slices.IndexFunc(t.awaited, func(a awaitedCopy) bool { return a.id == id })
	return i >= 0 && p.Host.Node(id).Joined < t.awaited[i].dropped
}

// openToCatchUp starts a learner's session, in which it keeps its head. The answer goes to beginCatchUp.
func (l *Learner) openToCatchUp() {
	l.replays = true
	open := l.p.open(l.f)
	if open.Msg.CatchUp = true; l.p.returnsThroughLog(l.f.id) {
		l.tailFrom = new(l.p.local.tailStart().Head)
		open.Msg.TailFrom = l.tailFrom
	}
	if l.p.rec.hasClosedLog(l.f.id) {
		open.Msg.Terms = l.p.local.terms
	} else if l.tailFrom != nil {
		open.Msg.Added = l.p.chase.added
	}
	l.p.out.push(open)
}

// beginCatchUp sends the learner what it missed, or else lets it go, to be refilled. newer says that the answer has a newer record.
func (l *Learner) beginCatchUp(code wire.Code, reply *wire.Opened, newer bool) {
	p, f := l.p, l.f
	missed, found := p.local.missedBy(wire.Receipt{Head: reply.Head, Since: reply.Since, Tag: reply.Salt})
	if code != wire.OK || !reply.Trusted || !found {
		switch {
		case newer:
		case code == wire.Fenced: // it has asked to relieve this copy
			p.fillAt = p.now.Add(reopenSoon)
		case l.tailFrom != nil:
			p.followReturn(f.id, *l.tailFrom, code, reply)
		default:
			p.local.tail.giveUp(f.id)
		}
		p.drop(f)
		return
	}
	if l.listed = l.tailFrom != nil && p.rec.HasDeputy(); l.listed && !p.local.listReturning() {
		l.answer = reply
		return
	}
	p.chase = chase{}
	f.state, f.joined, f.lacks = streaming, reply.Joined, reply.Lacks
	l.endComparison()
	var bytes int
	for _, c := range missed {
		bytes += len(c.data.B)
	}
	l.sent += reply.Taken + int64(bytes)
	p.Host.NoteReplay(bytes)
	f.replay(missed)
	f.sendTerm(p.since, 0)
	l.replayEnd = f.sent
}

// forwardsAfterReplay takes the size of a change that follows the replay. The learner gets all of them, or its session ends.
func (l *Learner) forwardsAfterReplay(size int) bool {
	if l.f.backlog >= maxBacklog {
		l.p.local.tail.giveUp(l.f.id)
		l.f.close()
		l.p.wantTick()
		return false
	}
	l.spend(size)
	return true
}

// replay sends a follower some changes that it lacks, each in the term that ordered it.
func (f *follower) replay(changes []tailChange) {
	for i, c := range changes {
		if i == 0 || c.term != changes[i-1].term {
			f.sendTerm(c.term, 0)
		}
		f.send(&c.msg, c.data, 0, nil)
	}
}

// sendTerm names the term of the changes that follow. Its answer shows that the follower has the primary's ops up to op.
func (f *follower) sendTerm(since cluster.Epoch, op opNumber) {
	f.send(&wire.Apply{Op: wire.ApplyTerm, Head: cluster.Head{Epoch: since}, Version: uint64(f.joined)}, buf.Buf{}, op, nil)
}
