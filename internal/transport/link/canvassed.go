package link

import (
	"context"

	"causeway/internal/transport/carry"
	"causeway/internal/transport/timing"
)

// canvassedBurst is how many nodes this one dials at once for others' canvasses. Most such nodes are dead.
const canvassedBurst = 2

// Hold keeps a bare probe for a moment, in case a link can be made for it.
func (h host) Hold(next string, f carry.Frame) {
	n := h.n
	p := n.knownPeer(next, Main)
	if p == nil || p.isDown() {
		return
	}
	rate := strangerRate / n.strain() // it takes the router's lock, which comes before that of the links
	mayDial := func() bool { return n.canvassedDials.take(n.now(), rate, 1, canvassedBurst) }
	if !p.links.hold(f, &n.carried, mayDial) {
		return
	}
	n.spawn(func() {
		ctx, cancel := context.WithTimeout(n.ctx, timing.MaxPatience)
		defer cancel()
		if p.Listens(ctx) { // one packet, where a knock would keep dialling
			n.Knock(next)
		}
		<-ctx.Done()
		p.links.release(nil)
	})
}

// hold keeps a frame until release, and reports whether it is the first. It keeps a first one only if mayStart agrees.
func (l *standingLinks) hold(f carry.Frame, pool *carry.Pool, mayStart func() bool) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first = l.held == nil && mayStart()
	if first {
		l.held = &carry.Queue{Pool: pool}
	}
	if l.held != nil {
		l.held.Push(f)
	}
	return first
}

// release sends the held frames on c, or drops them if that is nil.
func (l *standingLinks) release(c *conn) {
	l.mu.Lock()
	held := l.held
	l.held = nil
	l.mu.Unlock()
	for more := held != nil; more; {
		more = held.Take(burst, func(f carry.Frame) {
			if c != nil {
				c.Carry(f)
			}
		})
	}
}
