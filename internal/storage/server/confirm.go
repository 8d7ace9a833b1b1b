package server

import (
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// ticket numbers a unit's reads in order of arrival.
type ticket uint64

// confirmation asks whether a session is still open. A yes vouches for the
// reads up to upTo, since they all arrived before the question was sent.
type confirmation struct {
	f       *follower
	session wire.Session
	upTo    ticket
}

// askToConfirm asks every required follower to confirm a new ticket.
func (u *unit) askToConfirm() ticket {
	u.tickets++
	for _, f := range u.followers {
		if f.required {
			f.confirm()
		}
	}
	return u.tickets
}

// confirm asks the follower to vouch for every read that has arrived so far.
func (f *follower) confirm() {
	if f.state != streaming {
		return
	}
	p, c := f.peer, confirmation{f: f, session: f.session, upTo: f.u.tickets}
	p.mu.Lock()
	defer p.mu.Unlock()
	if at := f.confirmAt; at < len(p.waiting) && p.waiting[at].f == f {
		p.waiting[at] = c
		return
	}
	f.confirmAt = len(p.waiting)
	p.waiting = append(p.waiting, c)
	if !p.asking {
		p.ask()
	}
}

func (p *partner) ask() {
	batch := p.waiting
	p.waiting, p.asking = nil, true
	header := make([]byte, 0, len(batch)*wire.SessionSize)
	for _, c := range batch {
		header = c.session.Append(header)
	}
	p.main.Call(wire.KindConfirm, header, buf.Buf{}, func(code wire.Code, reply []byte, _ buf.Buf) {
		answered := code == wire.OK && len(reply) == 1+len(batch)
		if answered {
			p.heard(reply)
			p.work.Store(uint32(reply[0] & wire.FlagsWork))
		}
		for i, c := range batch {
			c.settle(answered && reply[1+i] == 1)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.asking = false; len(p.waiting) > 0 {
			p.ask()
		}
	})
}

func (c confirmation) settle(open bool) {
	f, u := c.f, c.f.u
	u.mu.Lock()
	defer u.unlock()
	switch {
	case !f.in(c.session):
	case open:
		f.confirmed = max(f.confirmed, c.upTo)
		u.advance()
	default:
		f.close()
		u.step()
	}
}

func (s *Server) handleConfirm(call *link.Request) {
	var space [64]byte
	reply := append(space[:0], s.flags()|s.watchdog.work())
	for rest := call.Header; len(rest) >= wire.SessionSize; rest = rest[wire.SessionSize:] {
		var open byte
		if s.following(call.From, wire.ParseSession(rest)) {
			open = 1
		}
		reply = append(reply, open)
	}
	call.Reply(wire.OK, reply, buf.Buf{})
}

// handleVouch tells a gateway which session this copy follows at this moment.
func (s *Server) handleVouch(call *link.Request) {
	var space [wire.SessionSize]byte
	reply := space[:0]
	if u := s.unit(wire.ParseUnit(call.Header)); u != nil {
		u.mu.Lock()
		if u.following != nil {
			reply = u.following.session.Append(reply)
		}
		u.unlock()
	}
	call.Reply(wire.OK, reply, buf.Buf{})
}

// following reports whether the caller's session is open at this moment.
func (s *Server) following(from cluster.Identity, session wire.Session) bool {
	u := s.unit(session.Unit)
	if u == nil {
		return false
	}
	u.mu.Lock()
	defer u.unlock()
	return u.follows(from, session)
}
