package gateway

import (
	"context"
	"sync"

	"causeway/internal/frontend"
)

// permit is the place in line of a request that its front end has yet to find memory for.
type permit struct {
	e       *export
	bytes   int64
	granted chan struct{}
	wanted  context.Context
	end     context.CancelFunc

	mu   sync.Mutex
	turn reservation
}

// AskPermit implements frontend.Limits.
func (e *export) AskPermit(op frontend.Op, length int64) frontend.Permit {
	p := &permit{e: e, bytes: bytesMoved(op, length), granted: make(chan struct{})}
	p.wanted, p.end = context.WithCancel(e.wanted)
	e.heldPermits.Add(1)
	e.senderOf(op).limited.add(place{e: e, permit: p})
	return p
}

// passLimits waits for the permit's turn. If its connection has been given up, the request goes on at once, to fail.
func (p *permit) passLimits() {
	turn, _ := p.e.awaitLimits(p.wanted, p.bytes)
	p.e.heldPermits.Add(-1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted.Err() == nil {
		p.turn = turn
	} else {
		turn.refund()
	}
	close(p.granted)
}

// Granted implements frontend.Permit.
func (p *permit) Granted() <-chan struct{} { return p.granted }

// Spend implements frontend.Permit.
func (p *permit) Spend() { p.finish().spend() }

// Forgo implements frontend.Permit.
func (p *permit) Forgo() { p.finish().refund() }

func (p *permit) finish() reservation {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end()
	return p.turn
}
