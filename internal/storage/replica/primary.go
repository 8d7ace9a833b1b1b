package replica

import (
	"math"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// ReadNumber numbers a primary's reads in order of arrival.
type ReadNumber uint64

// term is a copy's latest stretch of time as primary.
type term struct {
	leading bool
	// since names the term in receipts. A later term, on any server, has a higher one.
	since cluster.Epoch
	// latest is the name that its receipts bear now. That is since, or a later epoch in which it has named a limit.
	latest cluster.Epoch
	// inherited is the head when the term began, and acknowledged that of the last write, cut or rollback that was committed.
	inherited, acknowledged cluster.Head
	// beforeResumed is inherited without the changes that had to wait at the gate again. This disk may lack those.
	beforeResumed cluster.Head
	// offered is the highest head whose receipt has gone to a quorum, which comes before its write is acknowledged.
	offered cluster.Head
}

// given returns the highest head for which this term, or an earlier one, can have given a receipt.
func (t *term) given() cluster.Head {
	return cluster.MaxHead(t.inherited, cluster.MaxHead(t.acknowledged, t.offered))
}

// primary puts writes in order, streams them to the followers, and knows how far all of those have come.
type primary struct {
	*env
	log   *proposer
	local *local
	trust *trust

	term
	followers []*follower
	// complete is set while every secondary, and any deputy, is among the followers, and no pending replica is awaited.
	// Without it nothing has enough consent.
	complete bool
	// alone is set while the primary acts as the only current copy, with a deputy or an approval.
	alone bool
	// naming is the round that follows a drop. See limit.go.
	naming naming
	// quorum stands in for a partner meanwhile. See quorum.go.
	quorum quorum
	// ledAll is set if this process has led all the copies since it last went on without one.
	ledAll bool
	// stalled is set while a disk has stopped, here or on a required follower.
	stalled bool
	// diskWaited is as of the last Tick.
	diskWaited time.Duration
	// toldStuck is when the secondaries were last told that this disk has. See stuck.go.
	toldStuck time.Time
	unstored  unstored
	// lag is that of its own disk.
	lag lag

	ready       opNumber // nothing is served until this op is durable
	lastOrdered opNumber // the newest write or fence
	lastRead    ReadNumber
	// gateQuestion is the last that the heirs were asked, and worthAsking the newest change that need not wait for a tick. See given.go.
	gateQuestion gateQuestion
	worthAsking  opNumber
	// lastShown is the head after the last op that may change a read.
	lastShown cluster.Head
	// fenced is the writer table's horizon as every required copy has it on disk.
	fenced cluster.Generation

	fillAt time.Time // no learner starts before this
	chase  chase
	// refillPause is the last such pause since every copy was current.
	refillPause time.Duration
	// outran is the move's target, once writers have outrun it.
	outran cluster.NodeID
	// sentBefore has the bytes sent to each learner that will go on in a new session.
	sentBefore map[cluster.NodeID]int64
	// lastWords has the progress of the learners that have failed, until their successors have compared themselves.
	lastWords map[cluster.NodeID]wire.CopyProgress
}

func (p *primary) begin() {
	p.leading, p.ready = true, p.local.submitted
	p.since, p.inherited = max(p.Joined, p.rec.Epoch), p.local.head
	p.latest, p.naming, p.beforeResumed = p.since, naming{}, p.local.headBefore()
	p.local.writingTerm, p.lastShown = p.since, p.local.head
}

func (p *primary) end() {
	p.emptyGate()
	p.chase = chase{}
	p.leading, p.complete, p.alone, p.stalled, p.lag = false, false, false, false, lag{}
	for len(p.followers) > 0 {
		p.drop(p.followers[0])
	}
}

// serving reports whether requests may start.
func (p *primary) serving() bool { return p.isPrimary() && p.trust.trusted && !p.stalled && p.inStep() }

// reading reports whether reads may start. They need a follower's word, and not its disk.
// A disk whose writes only wait for space still reads.
func (p *primary) reading() bool {
	diskHangs := p.stalled && p.Host.DiskStalled() && !p.Store.Usage().Waits
	return p.isPrimary() && p.trust.trusted && !diskHangs && p.inStep()
}

// inStep reports whether every current copy has on disk all that the term inherited, and gets what is ordered now.
func (p *primary) inStep() bool {
	for _, f := range p.followers {
		if f.learner == nil && f.state != streaming && !f.mayOpenLater() {
			return false
		}
	}
	return p.complete && p.local.durable >= p.ready
}

// reviewFollowers keeps, promotes or drops each follower, and keeps a session open with each secondary.
func (p *primary) reviewFollowers() {
	if p.outran != p.rec.Target {
		p.outran = 0
	}
	for _, f := range slices.Clone(p.followers) {
		switch current := p.rec.Current(f.id); {
		case f.deputy != nil:
		case current && f.required:
			f.learner = nil
		case current || f.learner == nil:
			p.drop(f)
		default:
			f.learner.review()
		}
	}
	if hasDeputy := p.reviewDeputy(); p.rec.Alone() {
		p.alone = p.alone && hasDeputy
		p.complete = p.alone
		return
	}
	p.complete, p.alone = true, false
	if len(p.rec.Stale) == 0 {
		p.endLog()
		p.refillPause = 0
	} else if p.trust.trusted {
		p.beginLog()
	}
	for _, id := range p.rec.secondaries() {
		f := p.follower(id)
		if f == nil {
			if f = p.add(id); f == nil {
				p.complete = false
				continue
			}
			f.required = true
		}
		p.keepOpen(f)
	}
}

// goAlone starts to use an approval to write alone. It first
// moves the head into the approval's epoch, above any write that a stale copy had in flight.
func (p *primary) goAlone() {
	if !p.rec.Alone() || p.alone || !p.trust.trusted || !p.mayGoAlone() {
		return
	}
	deputy := p.deputy()
	if p.rec.HasDeputy() && (deputy == nil || deputy.state != streaming && !deputy.mayOpenLater()) {
		return
	}
	if p.beginLog(); !p.enterEpoch() {
		return
	}
	p.complete, p.alone = true, true
	if deputy != nil {
		deputy.deputy.enteredAt = p.lastOrdered
	}
}

// enterEpoch moves the head into the record's epoch, with a write of nothing. If it returns false, a tick follows.
func (p *primary) enterEpoch() bool {
	if p.local.head.Epoch < p.rec.Epoch && p.order(&store.Op{Kind: store.Write}) != wire.OK {
		p.wantTick()
		return false
	}
	return true
}

// retryNow ends the pauses that follow failures.
func (p *primary) retryNow() {
	p.fillAt, p.chase = time.Time{}, chase{}
	for _, f := range p.followers {
		if f.learner == nil {
			f.openAt = time.Time{}
		}
	}
}

func (p *primary) add(id cluster.NodeID) *follower {
	peer := p.Host.Peer(id)
	if peer == nil { // the record came from another copy, ahead of the log's word about this server
		p.wantTick()
		return nil
	}
	f := &follower{env: p.env, id: id, peer: peer}
	p.followers = append(p.followers, f)
	return f
}

func (p *primary) drop(f *follower) {
	f.close()
	p.followers = slices.DeleteFunc(p.followers, func(o *follower) bool { return o == f })
	p.stalled = false
}

// follower returns the one for a server's copy, or nil. That server may be the deputy too.
func (p *primary) follower(id cluster.NodeID) *follower {
	for _, f := range p.followers {
		if f.id == id && f.hasCopy() {
			return f
		}
	}
	return nil
}

// in returns a session's follower, or nil if the session is over.
func (p *primary) in(session wire.Session) *follower {
	for _, f := range p.followers {
		if f.state != closed && f.session == session {
			return f
		}
	}
	return nil
}

func (p *primary) nextHead() cluster.Head {
	return cluster.Head{Epoch: p.rec.Epoch, Seq: p.local.head.Seq + 1}
}

// order gives a Write, Zero or Relink the next place in the unit's order, here and on the followers.
func (p *primary) order(op *store.Op) wire.Code {
	before := p.local.head
	op.Head, op.Version, op.Unagreed = p.nextHead(), p.Host.NewVersion(), p.unagreed()
	if code := p.submitOrdered(op); code != wire.OK {
		return code
	}
	p.lastOrdered, p.lastShown = p.local.submitted, op.Head
	msg := wire.Apply{Op: wire.ApplyWrite, Offset: op.Offset, Length: op.Length, Version: uint64(op.Version), Head: op.Head, Unagreed: op.Unagreed, Writer: op.Writer}
	if op.Kind == store.Zero {
		msg.Op = wire.ApplyZero
	}
	describeLayers(&msg, op)
	p.local.remember(before, &msg, op.Data)
	p.chase.spend(op.Head, len(op.Data.B))
	for _, f := range p.followers {
		switch {
		case f.state != streaming:
		case f.required:
			f.send(&msg, op.Data, p.lastOrdered, nil)
		case f.learner.forwards(op):
			data := f.learner.changeFor(op, msg)
			f.send(&data, op.Data, p.lastOrdered, nil)
		}
	}
	p.askBehind(len(op.Data.B))
	return wire.OK
}

// confirmRead numbers a read, and asks every required follower to confirm its session.
func (p *primary) confirmRead() ReadNumber {
	p.lastRead++
	for _, f := range p.followers {
		if f.required {
			f.confirm(p.lastRead)
		}
	}
	return p.lastRead
}

// required returns the secondaries' sessions, and whether any learner or deputy is required too. The primary must be in step.
func (p *primary) required() (secondaries wire.Sessions, learners bool) {
	n := 0
	for _, f := range p.followers {
		if f.isSecondary() {
			secondaries[n], n = f.session, n+1
		} else if f.required {
			learners = true
		}
	}
	return secondaries, learners
}

// consent returns the last op that every required copy has on disk, and the last read that all have confirmed.
func (p *primary) consent() (opNumber, ReadNumber) {
	committed, confirmed := p.local.durable, ReadNumber(math.MaxUint64)
	for _, f := range p.followers {
		if f.required {
			committed, confirmed = min(committed, f.acked), min(confirmed, f.confirmed)
		}
	}
	return committed, confirmed
}

// onEveryCopy is the first of those without the deputy.
func (p *primary) onEveryCopy() opNumber {
	committed := p.local.durable
	for _, f := range p.followers {
		if f.required && f.hasCopy() {
			committed = min(committed, f.acked)
		}
	}
	return committed
}

// acknowledge takes the head after a promise that every required copy has on disk.
func (p *primary) acknowledge(head cluster.Head) {
	p.acknowledged = cluster.MaxHead(p.acknowledged, head)
}

// reached returns the highest head that this copy knows every current copy to have reached.
// A primary serves only once they all hold what it inherited. So that counts too, and covers
// the last writes of its predecessor. A deputy must have them too, or a relief would seem to have lost them.
func (p *primary) reached() cluster.Head {
	if p.acknowledged.Compare(p.inherited) < 0 && p.serving() && !p.awaitsEntry() {
		p.acknowledged = p.inherited
	}
	return p.acknowledged
}

func (p *primary) receipt() wire.Receipt { return p.local.receiptFor(p.reached(), p.latest) }
