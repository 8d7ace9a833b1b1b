package link

import (
	"cmp"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/transport/timing"
)

// A reader stops while its connection's calls tie up too much memory. The frames that the connection carries then
// wait too, and they may be the very answers that those calls wait for. So a reader that stays stopped says so,
// and makes sure that its node has a connection of its own to the other. That one brings it no calls, so
// its reader never stops for them. The other node sends what it carries that way until the first has long been free.
// A workstation is told too, so that it can wait its turn, and make its urgent calls on a lane of their own.

// holdNotice reports a stopped reader. Only that reader uses it.
type holdNotice struct{ due time.Duration }

// newHoldNotice leaves out the short stops of ordinary back-pressure, which no detour notices.
func newHoldNotice(now time.Duration) holdNotice { return holdNotice{due: now + timing.Stall} }

func (h *holdNotice) give(c *conn) {
	now := c.node.now()
	if now < h.due || !c.accepted || !c.stands() && isNode(c.remote.Role) {
		return
	}
	h.due = now + timing.Retry
	c.send(frameHeld, nil, buf.Buf{})
	if c.stands() {
		c.peer.update(c.peer.probeNow)
	}
}

// noteHeld takes the other end's notice.
func (c *conn) noteHeld() { c.heldUntil.Store(int64(c.node.now() + timing.Memory)) }

// held reports whether the other end has lately stopped reading.
func (c *conn) held() bool {
	until := c.heldUntil.Load()
	return until != 0 && int64(c.node.now()) < until
}

// Held reports whether the peer has lately stopped reading our calls, for want of memory.
func (p *trunk) Held() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.carrier != nil && p.carrier.held()
}

// wayBack returns the connection on which to answer a frame that c has carried here.
func (c *conn) wayBack() *conn {
	if !c.held() {
		return c
	}
	return cmp.Or(c.peer.standing(), c)
}
