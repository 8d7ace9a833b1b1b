package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/buf"
	"causeway/internal/cluster"
	"causeway/internal/link"
	"causeway/internal/wire"
)

// ticket numbers a unit's reads in order of arrival.
type ticket uint64

// partner is another server. It confirms reads for all the units that follow
// this one there, in batches: one is in flight while the next gathers.
type partner struct {
	id         cluster.NodeID
	main, bulk *link.Peer
	window     *window // of copies, on bulk
	// acks counts the changes that it has made durable: evidence that its disk works.
	acks atomic.Uint64
	// work is its last wire.FlagsWork, which shows the same while it is busy with others' changes.
	work atomic.Uint32
	gaps gaps // between acks; only the watchdog uses it
	// fullAt is when it last said that its disk is full, or nil if it has since said otherwise.
	fullAt atomic.Pointer[time.Time]
	spent  atomic.Bool // what it said with that

	mu      sync.Mutex
	asking  bool
	waiting []confirmation
}

// confirmation asks whether a session is still open. A yes vouches for the
// reads up to upTo, since they all arrived before the question was sent.
type confirmation struct {
	f       *follower
	session wire.Session
	upTo    ticket
}

// partner returns nil for a server that the managers have not yet told of.
func (s *Server) partner(id cluster.NodeID) *partner {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.partners[id]
	if node := s.member.View().Node(id); p == nil && node != nil {
		p = &partner{id: id, main: s.link.Peer(node.Name, link.Main), bulk: s.link.Peer(node.Name, link.Bulk), window: newWindow()}
		s.partners[id] = p
	}
	return p
}

func (p *partner) heard(reply []byte) {
	if len(reply) > 0 && reply[0]&wire.FlagFull != 0 {
		p.spent.Store(reply[0]&wire.FlagSpent != 0)
		p.fullAt.Store(new(time.Now()))
	} else if p.fullAt.Load() != nil {
		p.fullAt.Store(nil)
	}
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
