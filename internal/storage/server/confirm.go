package server

import (
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

// confirmation is a replica.Confirm that waits to be sent, or answered.
type confirmation struct {
	stream *stream
	upTo   replica.ReadNumber
}

// confirm adds to the partner's next batch. One batch is in flight while the next gathers, for all units.
func (st *stream) confirm(upTo replica.ReadNumber) {
	p := st.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lateness.late {
		st.u.replica.FollowerIsLate()
	}
	if at := st.confirmAt; at < len(p.waiting) && p.waiting[at].stream == st {
		p.waiting[at].upTo = upTo
		return
	}
	st.confirmAt = len(p.waiting)
	p.waiting = append(p.waiting, confirmation{st, upTo})
	if !p.asking {
		p.ask()
	}
}

func (p *partner) ask() {
	batch := p.waiting
	p.waiting, p.asking = nil, true
	p.timeConfirms(batch)
	header := make([]byte, 0, len(batch)*wire.SessionSize)
	for _, c := range batch {
		header = c.stream.session.Append(header)
	}
	p.confirmCall = p.main.Call(wire.KindConfirm, header, buf.Buf{}, func(code wire.Code, reply []byte, _ buf.Buf) {
		answered := code == wire.OK && len(reply) == 1+len(batch)
		if answered {
			p.heard(reply)
			p.work.Store(uint32(reply[0] & wire.FlagsWork))
		}
		for i, c := range batch {
			if answered {
				c.settle(wire.SessionState(reply[1+i]))
			} else {
				c.settle(wire.SessionClosed)
			}
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.endConfirms()
	})
}

func (p *partner) endConfirms() {
	p.asking = false
	p.lateness.end()
	if len(p.waiting) > 0 {
		p.ask()
	}
}

// dropConfirms gives up a batch once no open session waits for the partner. The link would go on searching for a dead one.
func (p *partner) dropConfirms() {
	p.mu.Lock()
	defer p.mu.Unlock()
	isOpen := func(c confirmation) bool { return c.stream.ctx.Err() == nil }
	if !p.asking || slices.ContainsFunc(p.lateness.batch, isOpen) || slices.ContainsFunc(p.waiting, isOpen) {
		return
	}
	if p.main.Cancel(p.confirmCall) {
		p.waiting = nil
		p.endConfirms()
	}
}

func (c confirmation) settle(state wire.SessionState) {
	u := c.stream.u
	u.mu.Lock()
	defer u.unlock()
	if state.Open() {
		u.replica.Confirmed(c.stream.session, c.upTo, state)
	} else {
		u.replica.Refused(time.Now(), c.stream.session)
	}
}

func (s *Server) handleConfirm(call *link.Request) {
	var space [64]byte
	reply := append(space[:0], s.flags()&^wire.FlagsWork|s.watchdog.work())
	for rest := call.Header; len(rest) >= wire.SessionSize; rest = rest[wire.SessionSize:] {
		session := wire.ParseSession(rest)
		state := s.sessionState(call.From, session)
		if state == wire.SessionClosed && s.deputyFollows(call.From.Name, session) {
			state = wire.SessionOpen
		}
		reply = append(reply, byte(state))
	}
	call.Reply(wire.OK, reply, buf.Buf{})
}

// handleVouch is a secondary's part in a read that the gateway confirms.
func (s *Server) handleVouch(call *link.Request) {
	s.procs.NoteSmall() // a large read asks only when it is late
	var reply wire.Vouched
	read := wire.ParseVouch(call.Header)
	if u := s.unit(read.Unit); u != nil {
		u.mu.Lock()
		reply, u.usedAt = u.replica.Vouch(read), s.adviser.now()
		u.mu.Unlock()
	}
	var space [wire.VouchedSize]byte
	call.Reply(wire.OK, reply.Append(space[:0]), buf.Buf{})
}

// sessionState says whether the caller's session is open at this moment.
func (s *Server) sessionState(from cluster.Identity, session wire.Session) wire.SessionState {
	u := s.unit(session.Unit)
	if u == nil {
		return wire.SessionClosed
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.usedAt = s.adviser.now()
	return u.replica.SessionState(from.Name, session)
}
