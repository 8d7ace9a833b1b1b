package replica

import (
	"math"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// This file is the primary's end of its session with a deputy (deputy.go). The deputy is a required follower, like a secondary.
//
// Its consent counts only once its log has the change that moved the head into the epoch which named it. So a log without
// that change shows that the primary has answered nothing since, and the dropped copy needs nothing from it.

// OpenLog is an Output. It starts a session with a deputy, and the answer goes to LogOpened.
type OpenLog struct {
	To  cluster.NodeID
	Msg wire.OpenLog
}

func (OpenLog) output() {}

// deputyState is what a primary keeps for its deputy, beside what it keeps for any follower.
type deputyState struct {
	named cluster.Epoch
	// takenAt is when this primary learnt of it.
	takenAt time.Time
	// enteredAt is an op by which the head had reached that epoch. levelAt is the last that the first
	// session's replay covered, and until then is never reached: a write that is repeated has no op of its own.
	enteredAt, levelAt opNumber
	// mayBeRelieved is set while the dropped copy is not known to have stayed stale in a lost end of the log.
	mayBeRelieved bool
	// unfit is set once the deputy can take no more changes.
	unfit bool
	// shutIn is the last epoch in which it has shut this primary out, and unrelieved is as in its last wire.LogOpened.
	shutIn, unrelieved cluster.Epoch
}

// deputy returns nil if the primary has none among its followers.
func (p *primary) deputy() *follower {
	for _, f := range p.followers {
		if f.deputy != nil {
			return f
		}
	}
	return nil
}

// reviewDeputy has the followers include the record's deputy, and no other. It reports false if it cannot yet.
func (p *primary) reviewDeputy() bool {
	named, f := p.rec.Deputy, p.deputy()
	if f != nil && (named == nil || named.Named != f.deputy.named) {
		p.drop(f)
		f = nil
	}
	if named == nil {
		return true
	}
	if f == nil {
		if f = p.add(named.Server); f == nil {
			return false
		}
		f.required, f.deputy, p.alone = true, &deputyState{named: named.Named, takenAt: p.now, levelAt: math.MaxUint64}, false
		p.noteLevelAtDrop()
	}
	dropped := p.Host.Node(p.rec.lastDropped())
	f.deputy.mayBeRelieved = dropped == nil || dropped.MayBeAhead
	p.keepLogOpen(f)
	return true
}

// keepLogOpen goes on asking a deputy that is unfit, since its dismissal may need a later word that it has given no relief.
func (p *primary) keepLogOpen(f *follower) {
	if f.restarted() {
		f.close()
	}
	if f.deputy.shutIn == p.rec.Epoch && p.trust.trusted { // the relief has yet to win, and may not
		p.log.propose(Topic{Kind: wire.Renew}, wire.Claim{Head: p.rec.Floor})
	}
	if f.state != closed || !p.trust.trusted || !p.due(f.openAt) {
		return
	}
	// Until the log has begun, nothing but this disk has what the term inherited.
	if p.wantTick(); p.local.durable < p.ready && !p.local.gate.holds(p.local.durable+1) {
		return
	}
	open := p.open(f)
	f.joined = p.rec.Deputy.Joined
	if !f.deputy.unfit {
		p.local.tail.keptFor = f.deputy.named
	}
	p.out.push(OpenLog{f.id, wire.OpenLog{Session: f.session, Epoch: open.Msg.Epoch, Record: open.Msg.Record, From: p.local.tailStart()}})
}

// tailStart returns the mark before the oldest change that the tail has.
func (l *local) tailStart() wire.Receipt {
	if l.tail.changes.Len() == 0 {
		return l.mark()
	}
	return l.tail.changes.Peek().before
}

// LogOpened takes the answer to an OpenLog, and the record in it if that is the log's.
func (r *Replica) LogOpened(now time.Time, session wire.Session, code wire.Code, reply *wire.LogOpened, rec *Record) {
	p := &r.primary
	f := p.in(session)
	if f == nil {
		return
	}
	f.deputy.unrelieved = reply.Unrelieved
	if code != wire.OK || !p.bringLevel(f, reply.End) {
		f.close()
		f.openAt = now.Add(reopenSoon)
	}
	if code == wire.OK {
		p.local.tail.keptFor = 0
	}
	switch {
	case code == wire.Fenced:
		f.deputy.shutIn = f.openedIn
	case f.state == closed && (code == wire.OK || code == wire.NoSpace || code == wire.Denied):
		f.deputy.unfit, f.openAt = true, now.Add(reopenLater)
	}
	r.Adopt(now, rec)
}

// bringLevel sends a deputy the changes after the end of its log. It reports false if the
// tail lacks any of those, or any write in flight, which would then be acknowledged on one disk.
func (p *primary) bringLevel(f *follower, end wire.Receipt) bool {
	missed, found := p.local.changesAfter(end)
	lacksUnagreed := p.local.tail.overflowed || len(missed) < int(p.unagreed())
	if !found || p.local.uselessLog == f.deputy.named || end.Head.Epoch < f.deputy.named && lacksUnagreed {
		return false
	}
	f.state, f.deputy.unfit, f.deputy.levelAt = streaming, false, min(f.deputy.levelAt, p.local.submitted)
	f.replay(missed)
	if len(missed) == 0 {
		f.acked = p.local.submitted
	}
	f.sendTerm(p.since, p.local.submitted)
	if f.confirmed < p.lastRead {
		f.confirm(p.lastRead)
	}
	return true
}

// mayOpenLater reports whether a follower is a deputy for which the tail keeps what is ordered until its session opens.
// Nothing is ordered so while the dropped copy may have relieved this one unheard, since a restore goes by the heads.
func (f *follower) mayOpenLater() bool {
	return f.deputy != nil && !f.deputy.unfit && !f.deputy.mayBeRelieved
}

// awaitsEntry reports whether there is a deputy whose consent does not count yet. Nothing is answered meanwhile.
func (p *primary) awaitsEntry() bool {
	f := p.deputy()
	return f != nil && f.acked < max(f.deputy.enteredAt, f.deputy.levelAt)
}

// isUnfit reports whether the deputy will take no more changes, or they would be of no use.
func (p *primary) isUnfit(deputy *follower) bool {
	node := p.Host.Node(deputy.id)
	dropped := p.Host.Node(p.rec.lastDropped())
	isUseless := dropped.Diskless && !dropped.Failed // it was declared lost, so no copy could take the log
	return deputy.deputy.unfit || node.Joined > p.rec.Deputy.Joined || node.Removed || p.rec.Deputy.GivenUp || isUseless
}

// awaitsDroppedCopy reports whether the primary must dismiss its deputy, and may not:
// the dropped copy may have relieved it in a lost end of the log. See placement/deputy.go.
func (p *primary) awaitsDroppedCopy() bool {
	f := p.deputy()
	return f != nil && f.deputy.mayBeRelieved && f.deputy.unrelieved == 0 && (p.isUnfit(f) || p.Host.Node(f.id).Down)
}

// claimToDrop names a deputy if one copy would be left, unless the dropped copy's history is known to be of no use.
func (l *local) claimToDrop(id cluster.NodeID, cause wire.Cause) wire.Claim {
	claim := wire.Claim{Head: l.durableHead}
	if cause != wire.Differs && cause != wire.NoRoom {
		claim.Deputy = l.deputyFor(id)
	}
	return claim
}

// deputyFor returns the server that could be named if a copy were dropped now, or zero.
func (e *env) deputyFor(id cluster.NodeID) cluster.NodeID {
	if e.rec.hasSpare() || e.Host.Settings().DeputyLogSize() == 0 {
		return 0
	}
	return e.Host.Peer(id).Deputy()
}

// quickReturn is how long after its drop a copy that has only had a hiccup counts again, on busy machines too.
const quickReturn = 3 * wire.Hiccup

// expectsDroppedCopy reports whether the drop may have been for a hiccup, and that copy will soon count again.
// A lost deputy is then not dismissed, or one fault would put writes on one disk.
func (p *primary) expectsDroppedCopy(deputy *follower) bool {
	id, age := p.rec.lastDropped(), p.now.Sub(deputy.deputy.takenAt)
	if node := p.Host.Node(id); node == nil || node.Down || age >= quickReturn {
		return false
	}
	returning := p.follower(id)
	return age < wire.Hiccup || returning != nil && returning.state == streaming
}

// watchDeputy asks the log to dismiss a deputy, on the evidence that it needs to leave one copy of two.
func (v *failover) watchDeputy() {
	f := v.primary.deputy()
	if f == nil || !v.trust.trusted {
		return
	}
	if v.primary.awaitsApproval() {
		v.log.propose(Topic{wire.Degrade, wire.Differs, v.rec.lastDropped()}, wire.Claim{})
	}
	cause := wire.Differs
	if !v.primary.isUnfit(f) {
		cause = v.causeToDrop(f.id, f)
	}
	if cause == wire.Unreachable && v.primary.expectsDroppedCopy(f) {
		v.wantTick()
		return
	}
	if cause == 0 && f.stall.awaitedFor >= v.primary.longestHeld() { // its server's other work says nothing of its log
		cause = wire.Stalled
	}
	if cause != 0 && !v.ails() {
		v.log.propose(Topic{wire.Degrade, cause, f.id}, wire.Claim{Head: v.local.durableHead, Unrelieved: f.deputy.unrelieved})
	}
}
