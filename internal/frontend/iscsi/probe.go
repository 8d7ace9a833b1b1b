package iscsi

import (
	"context"
	"sync/atomic"

	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/stream"
)

// client implements frontend.Session.
//
// Its proof of life is an answered ping. That comes from the initiator itself, so no relay can give
// it, and it comes behind all that the initiator sent before: any abort or logout has been read by then.
type client struct {
	*core.Client
	session atomic.Pointer[session] // nil during the login
}

// Closed implements frontend.Session.
func (c *client) Closed() bool { return stream.Ended(c.Socket) }

// Probe implements frontend.Session.
func (c *client) Probe(ctx context.Context, _ bool) frontend.Life {
	s := c.session.Load()
	if s == nil && c.Closed() {
		return frontend.Ended
	} else if s == nil {
		return frontend.Alive
	}
	asking, cancel := context.WithTimeout(ctx, frontend.SilentAfter)
	defer cancel()
	life := s.ping(asking)
	if life == frontend.Unsure && ctx.Err() == nil {
		return frontend.Silent
	}
	return life
}

// Prove implements frontend.Session.
func (c *client) Prove(ctx context.Context) frontend.Life {
	s := c.session.Load()
	if s == nil { // it has sent no write
		return frontend.Ended
	}
	return s.ping(ctx)
}

// ping returns Alive, Ended, or Unsure if ctx ends first.
func (s *session) ping(ctx context.Context) frontend.Life {
	answered := make(chan struct{})
	h := pdu.New(pdu.NopIn, pdu.Final, pdu.NoTag)
	s.mu.Lock()
	tag := s.newTransferTag()
	s.pings[tag] = answered
	h.Set(pdu.TransferTag, tag)
	s.ask(question{header: h})
	s.mu.Unlock()
	defer s.takePing(tag)
	select {
	case <-answered:
		return frontend.Alive
	case <-s.over:
		return frontend.Ended
	case <-ctx.Done():
		return frontend.Unsure
	}
}

func (s *session) takePing(tag uint32) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	answered := s.pings[tag]
	delete(s.pings, tag)
	s.withdraw(func(q question) bool { return q.task == nil && q.header.Get(pdu.TransferTag) == tag })
	return answered
}

// nop takes the answer to a ping, or answers the initiator's own.
func (s *session) nop(q *pdu.Header, data []byte) {
	if answered := s.takePing(q.Get(pdu.TransferTag)); answered != nil {
		close(answered)
	}
	if task := q.Get(pdu.TaskTag); task != pdu.NoTag {
		h := pdu.New(pdu.NopIn, pdu.Final, task)
		h.Set(pdu.TransferTag, pdu.NoTag)
		s.tell(&h, data[:min(len(data), s.segment)])
	}
}
