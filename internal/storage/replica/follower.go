package replica

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// reopenSoon follows a refusal that will pass, such as that of a server which is still joining.
	reopenSoon = 20 * time.Millisecond
	// reopenLater leaves time for the log to drop one of two copies that differ.
	reopenLater = time.Second
)

type sessionState uint8

const (
	closed sessionState = iota
	opening
	replaying // the follower is sent the tail, and gives no consent
	streaming
)

// follower is the primary's view of another copy, and its end of their session.
type follower struct {
	*env
	id   cluster.NodeID
	peer Peer
	// required means that the follower must have a write before it is acknowledged,
	// and confirm a read before it is answered. That outlasts a session.
	required bool
	// learner and deputy are both nil for a secondary.
	learner *Learner
	deputy  *deputyState
	// lacks is set while the follower may be missing blocks.
	lacks bool

	state   sessionState
	session wire.Session
	joined  cluster.Epoch // names the follower's process
	openAt  time.Time     // no session opens before this
	vouched bool          // one end was trusted when the session opened
	// openedIn is the epoch in which it did.
	openedIn cluster.Epoch

	sent      uint64              // the last change's Index
	unacked   fifo.Queue[unacked] // in order
	backlog   int                 // bytes in unacked
	acked     opNumber            // the follower has the primary's ops up to here on disk
	given     opNumber            // and has given those up to here to its disk: see given.go
	confirmed ReadNumber

	stall stallTimer
	lag   lag
}

// unacked is a change that the follower has not answered.
type unacked struct {
	index  uint64
	size   int
	op     opNumber // the primary's last when it was sent
	waiter any
	sentAt time.Duration // by a learner's clock
}

func (f *follower) isSecondary() bool { return f.learner == nil && f.deputy == nil }

// hasCopy is false for a deputy, whose disk need have no space for the unit.
func (f *follower) hasCopy() bool { return f.deputy == nil }

// restarted reports whether the log has seen the follower's server start again since the session opened.
func (f *follower) restarted() bool {
	return f.state >= replaying && f.Host.Node(f.id).Joined > f.joined
}

// owes reports whether the primary is waiting for the follower.
func (f *follower) owes(lastRead ReadNumber) bool {
	return f.unacked.Len() > 0 || f.required && (f.state != streaming || f.confirmed < lastRead)
}

// send adds a change to the session. The waiter, unless nil, is woken once the follower has it on disk.
func (f *follower) send(msg *wire.Apply, data buf.Buf, op opNumber, waiter any) {
	f.sent++
	msg.Session, msg.Index = f.session, f.sent
	change := unacked{index: f.sent, size: len(data.B), op: op, waiter: waiter}
	if f.learner != nil {
		change.sentAt = f.learner.clock
	}
	f.unacked.Push(change)
	f.backlog += len(data.B)
	// A change that must wait for a backlog goes behind it. On a narrow link, it would otherwise hold up what it waits for.
	bulk := !f.required || f.learner != nil && f.learner.owesBacklog()
	f.out.send(Send{To: f.id, Bulk: bulk, Msg: *msg, Data: data})
	f.wantTick()
}

// confirm asks whether the session is still open. A yes covers the reads up to
// upTo, since they all arrived before the question was sent.
func (f *follower) confirm(upTo ReadNumber) {
	if f.state == streaming {
		f.out.confirm(Confirm{f.id, f.session, upTo})
	}
}

func (f *follower) close() {
	if f.state != closed {
		f.state, f.unacked, f.backlog = closed, fifo.Queue[unacked]{}, 0
		f.given = 0
		f.stall.inLine, f.stall.wasInLine = false, false
		f.out.push(Closed{f.session})
	}
}

// open names a new session with a follower.
func (p *primary) open(f *follower) Open {
	f.state, f.sent, f.vouched, f.openedIn = opening, 0, p.trust.trusted, p.rec.Epoch
	f.session = wire.Session{Unit: p.rec.ID, Joined: p.Joined, Count: p.Host.NewSession()}
	return Open{f.id, wire.Open{Session: f.session, Epoch: p.rec.Epoch, Record: p.rec.Signed, Head: p.local.head, Term: p.since,
		Trusted: p.trust.trusted, HasTail: (p.rec.levelsCopies() || p.levelsPartner()) && p.local.tail.changes.Len() > 0}}
}

// keepOpen opens a session with a secondary that has none. Nothing is ordered
// until the answer comes, so the head that it compares stays as it was sent.
func (p *primary) keepOpen(f *follower) {
	// A secondary does not meet the other one, so after a restart of them all only the primary can vouch for it.
	mustVouch := p.rec.hasSpare() && p.trust.trusted && !f.vouched && f.state == streaming
	if f.restarted() || mustVouch {
		f.close()
	}
	if f.state == closed && p.due(f.openAt) {
		p.out.push(p.open(f))
		p.wantTick()
	}
}

// Opened takes the answer to an Open, and the record in it if that is the log's.
func (r *Replica) Opened(now time.Time, session wire.Session, code wire.Code, reply *wire.Opened, rec *Record) {
	p := &r.primary
	switch f := p.in(session); {
	case f == nil:
		return
	case f.learner != nil:
		f.learner.beginCatchUp(code, reply, rec != nil && rec.Epoch > r.env.rec.Epoch)
	case code != wire.OK:
		f.close()
		f.openAt = now.Add(reopenSoon)
	default:
		r.meet(now, f, reply)
	}
	r.Adopt(now, rec)
}

// meet goes on with a session whose secondary has shown its head.
func (r *Replica) meet(now time.Time, f *follower, reply *wire.Opened) {
	f.joined, f.vouched = reply.Joined, f.vouched || reply.Trusted
	switch equal, missed := r.compared.compare(f.id, reply.Head, reply.Trusted); {
	case equal:
		f.state, f.acked, f.lacks = streaming, r.local.submitted, reply.Lacks
		if f.confirmed < r.primary.lastRead {
			f.confirm(r.primary.lastRead)
		}
	case missed != nil:
		f.state = replaying
		f.replay(missed)
	default:
		f.close()
		f.openAt = now.Add(reopenLater)
	}
}

// Acked says that a follower has a change on disk, and so all that came before it.
func (r *Replica) Acked(session wire.Session, index uint64) {
	f := r.primary.in(session)
	if f == nil {
		return
	}
	for f.unacked.Len() > 0 && f.unacked.Peek().index <= index {
		c := f.unacked.Pop()
		f.backlog, f.acked = f.backlog-c.size, max(f.acked, c.op)
		f.stall.overtaken, f.stall.answered = false, true
		if c.waiter != nil {
			f.out.push(Wake{c.waiter})
		}
		if f.learner != nil {
			f.learner.earn(c.size)
			f.learner.landed(c)
		}
	}
	if f.learner != nil && f.learner.trails {
		f.learner.sendCatchUpPointIfKeepingUp()
	}
	if f.state == replaying && f.unacked.Len() == 0 { // the next session finds the heads equal
		f.close()
		f.out.push(WantStep{})
	}
	r.advance()
}

// Confirmed takes a follower's yes to a Confirm.
func (r *Replica) Confirmed(session wire.Session, upTo ReadNumber, state wire.SessionState) {
	p := &r.primary
	f := p.in(session)
	if f == nil {
		return
	}
	f.confirmed, f.stall.overtaken = max(f.confirmed, upTo), state == wire.SessionOvertaken
	if upTo >= p.gateQuestion.read {
		f.noteGiven(p.gateQuestion, state)
	}
	r.advance()
}

// Refused ends a session whose follower has refused a change or a confirmation, or could not be filled.
func (r *Replica) Refused(now time.Time, session wire.Session) {
	f := r.primary.in(session)
	if f == nil {
		return
	}
	if f.state == replaying { // it may have no space, and would refuse again
		r.trust.setBehind(f.id, true)
		f.openAt = now.Add(reopenLater)
	}
	f.close()
	r.Step(now)
}
