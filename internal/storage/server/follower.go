package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

const (
	// reopenSoon follows a refusal that will pass, such as a partner still joining.
	reopenSoon = 20 * time.Millisecond
	// reopenLater leaves time for the log to settle copies that differ.
	reopenLater = time.Second
)

type sessionState uint8

const (
	closed sessionState = iota
	opening
	streaming
)

// follower is the primary's view of another copy.
type follower struct {
	u    *unit
	peer *partner
	// required followers must have a write before it is acknowledged, and
	// confirm a read before it is answered.
	required bool
	// copy is set while the follower is not yet current.
	copy *copyJob
	// lacks is set while the follower may be missing blocks.
	lacks bool

	state   sessionState
	session wire.Session
	// ctx ends with the session.
	ctx    context.Context
	cancel context.CancelFunc
	joined cluster.Epoch // names the follower's process
	openAt time.Time

	sent      uint64      // the last Apply's Index
	calls     queue[call] // unanswered, in order
	backlog   int         // bytes in calls
	acked     opNumber    // the follower has the primary's ops up to here on disk
	confirmed ticket
	confirmAt int // its place in peer.waiting, if it is there; guarded by peer.mu

	stuck         time.Duration // how long it has owed answers and its server has given none
	waited        time.Duration // the same, while its server was heard from, and with no allowances
	lastWork      uint32
	lastAcks      uint64
	lastConfirmed ticket
}

type call struct {
	index uint64
	size  int
	peer  *link.Peer
	id    link.CallID
}

func (u *unit) addFollower(id cluster.NodeID) *follower {
	peer := u.s.partner(id)
	if peer == nil { // the record came from the other copy, ahead of the managers' delta
		u.watch()
		return nil
	}
	f := &follower{u: u, peer: peer}
	u.followers = append(u.followers, f)
	return f
}

func (u *unit) dropFollower(f *follower) {
	f.close()
	u.followers = slices.DeleteFunc(u.followers, func(o *follower) bool { return o == f })
	if u.partner == f {
		u.partner = nil
	}
	u.stalled = false
}

// pair keeps a session open with the current secondary.
func (u *unit) pair() {
	if u.partner == nil {
		if u.partner = u.addFollower(u.rec.Secondary); u.partner == nil {
			return
		}
		u.partner.required = true
	}
	f := u.partner
	if f.restarted() {
		f.close()
	}
	if f.state == closed && u.due(f.openAt) {
		f.open()
	}
}

func (f *follower) restarted() bool {
	return f.state == streaming && f.u.s.member.View().Node(f.peer.id).Joined > f.joined
}

// begin names a new session, and returns the message that opens it.
func (f *follower) begin() wire.Open {
	s := f.u.s
	f.state, f.sent = opening, 0
	f.session = wire.Session{Unit: f.u.id, Joined: s.joined, Count: s.sessions.Add(1)}
	f.ctx, f.cancel = context.WithCancel(s.ctx)
	return wire.Open{Session: f.session, Epoch: f.u.rec.Epoch, Record: f.u.signed, Head: f.u.head, Trusted: f.u.trusted}
}

// in reports whether the session is still the follower's.
func (f *follower) in(session wire.Session) bool { return f.state != closed && f.session == session }

// open compares heads with the current secondary. The unit is not serving, so
// its head stays as sent.
func (f *follower) open() {
	u, msg := f.u, f.begin()
	id := f.peer.main.Call(wire.KindOpen, wire.Marshal(msg), buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
		var reply wire.Opened
		if len(header) > 0 && wire.Unmarshal(header, &reply) != nil {
			code = wire.Invalid
		}
		u.mu.Lock()
		defer u.unlock()
		if f.in(msg.Session) {
			f.opened(code, &reply)
			u.step()
		}
	})
	f.calls.push(call{peer: f.peer.main, id: id})
	u.watch()
}

func (f *follower) opened(code wire.Code, reply *wire.Opened) {
	u := f.u
	f.calls.pop()
	if code != wire.OK {
		f.close()
		f.openAt = time.Now().Add(reopenSoon)
		if code == wire.Stale {
			u.adoptFromPartner(reply.Record)
		}
		return
	}
	f.peer.acks.Add(1)
	if !u.compare(reply.Head, reply.Trusted) {
		f.close()
		f.openAt = time.Now().Add(reopenLater)
		return
	}
	f.state, f.joined, f.acked, f.lacks = streaming, reply.Joined, u.submitted, reply.Lacks
	if f.confirmed < u.tickets {
		f.confirm()
	}
}

// close ends the session. A required follower stays required.
func (f *follower) close() {
	if f.state == closed {
		return
	}
	f.state, f.backlog = closed, 0
	f.cancel()
	for f.calls.len() > 0 {
		c := f.calls.pop()
		c.peer.Cancel(c.id)
	}
}

// send adds a change to the session. Once the follower has it on disk, and so
// all that came before it, done runs under the unit's lock.
func (f *follower) send(msg wire.Apply, body buf.Buf, done func()) {
	u, peer := f.u, f.peer.bulk
	if f.required {
		peer = f.peer.main
	}
	f.sent++
	session, index, op := f.session, f.sent, u.submitted
	msg.Session, msg.Index = session, index
	var header [wire.ApplySize]byte
	id := peer.Call(wire.KindApply, msg.Append(header[:0]), body, func(code wire.Code, reply []byte, _ buf.Buf) {
		u.mu.Lock()
		defer u.unlock()
		if !f.in(session) {
			return
		}
		if code != wire.OK {
			f.close()
			if code == wire.NoSpace { // the follower asks to be the copy that is kept
				f.openAt = time.Now().Add(reopenLater)
			}
			u.step()
			return
		}
		f.peer.heard(reply)
		f.peer.acks.Add(1)
		for f.calls.len() > 0 && f.calls.peek().index <= index {
			f.backlog -= f.calls.pop().size
		}
		f.acked = max(f.acked, op)
		if done != nil {
			done()
		}
		u.advance()
	})
	f.calls.push(call{index: index, size: len(body.B), peer: peer, id: id})
	f.backlog += len(body.B)
	u.watch()
}
