package link

import (
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
)

// A server whose disk hangs takes no more calls. If it stopped the connection's reader, as a server with a process to itself
// does, it would stop the calls to the other bays too. So the reader always takes a bay's calls, and queues those that must wait.
//
// A window bounds that queue, as in HTTP/2. The caller sends a bay nothing while it has sent a window of calls that the bay has
// yet to start. Those that it holds back are passed by its calls to other bays.
const (
	// window is about what TCP's buffers hold for a reader that has stopped. It allows 2 GB/s over a round trip of 2 ms.
	window = 4 << 20
	// callOverhead is about what a queued call takes beside its bytes.
	callOverhead = 256
)

func windowCost(header, body int) int { return callOverhead + header + body }

// maySend reports whether a bay can be sent a call on c now, and that call's address. It needs the trunk's lock.
func (c *conn) maySend(p *Peer) (_ address, may bool) {
	a := address{from: p.from.bay, to: p.bay}
	if a.to == 0 {
		return a, true
	}
	a.start = c.bays.Load().start(a.to)
	return a, a.start != 0 && c.windows[a.to] < window
}

// addToWindow returns the bay's new count. The dialling end needs the trunk's lock, and the accepting end c.mu.
func (c *conn) addToWindow(bay cluster.Bay, bytes int) int {
	if c.windows == nil {
		c.windows = map[cluster.Bay]int{}
	}
	count := c.windows[bay] + bytes
	c.windows[bay] = count
	return count
}

// giveBack notes that a call to a bay has been started or dropped, and tells the caller of a quarter of a window at a time.
func (c *conn) giveBack(bay cluster.Bay, cost int) {
	c.mu.Lock()
	owed := c.addToWindow(bay, cost)
	if owed >= window/4 {
		c.windows[bay] = 0
		c.queue(frameWindow, uint8(bay), uint64(owed), nil, buf.Buf{})
	}
	c.mu.Unlock()
	if owed >= window/4 {
		c.wake()
	}
}

func (c *conn) readWindow(f prefix) error {
	if c.accepted || f.header != 0 || f.body != 0 {
		return errProtocol
	}
	p, bay := c.peer, cluster.Bay(f.tag)
	p.mu.Lock()
	defer p.mu.Unlock()
	spent := c.windows[bay]
	if f.id > uint64(spent) {
		return errProtocol
	}
	c.addToWindow(bay, -int(f.id))
	if spent >= window && c == p.carrier {
		p.calls.unsent = p.calls.first
		c.wake()
	}
	return nil
}

// inletTo returns the inlet of the server to which the reader's calls are addressed, or nil if that has ended.
func (c *conn) inletTo(a address) *inlet {
	for _, in := range c.bayInlets {
		if in.to.start == a.start && in.to.bay == a.to && in.to.open.Err() == nil {
			return in
		}
	}
	to := c.node.nodeIn(a.to)
	if to == nil || to.start != a.start {
		return nil
	}
	return c.openInlet(to)
}

// readBayCall is readCall for a server in a bay. It never waits for that server.
func (c *conn) readBayCall(f prefix) error {
	in, cost := c.inletTo(c.addressed), windowCost(int(f.header), int(f.body))
	if in == nil {
		c.giveBack(c.addressed.to, cost)
		return c.frames.skip(f)
	}
	r := in.newRequest(f)
	var err error
	if r.refusal = in.refusalOf(f); r.refusal != 0 {
		err = c.frames.skip(f)
	} else if r.header, r.body, err = c.frames.payload(f, r.header); err == nil {
		r.expected = in.to.memory.replySize(r.kind, r.header)
	}
	if err != nil {
		return err
	}
	r.cost = cost
	in.to.count(&in.to.receivedBodies, r.body.B)
	c.mu.Lock()
	overrun := in.queuedCost >= window
	now := in.queued.Len() == 0 && !in.full() && in.tryBook(len(r.body.B)+r.expected)
	first := !now && !overrun && in.enqueue(r)
	c.mu.Unlock()
	switch {
	case overrun:
		r.release()
		return errProtocol
	case now:
		c.giveBack(in.to.bay, cost)
		in.start(r)
	case first && !c.node.spawn(in.startQueued):
		in.startQueued() // which only drops it, since the process is closing
	}
	return nil
}

// enqueue needs conn.mu, and reports whether the queue was empty.
func (in *inlet) enqueue(r *Request) (first bool) {
	in.queued.Push(r)
	in.queuedCost += r.cost
	return in.queued.Len() == 1
}

// startQueued starts the calls in turn as there is room for them. Each stays in the queue until it has started, so that the reader starts no later one.
func (in *inlet) startQueued() {
	c := in.conn
	for more := true; more; {
		c.mu.Lock()
		r := in.queued.Peek()
		c.mu.Unlock()
		cost := r.cost
		if in.ctx.Err() == nil && in.awaitRoom() == nil && in.book(len(r.body.B)+r.expected) == nil {
			in.start(r)
		} else {
			r.release()
		}
		c.mu.Lock()
		in.queued.Pop()
		in.queuedCost -= cost
		more = in.queued.Len() > 0
		c.mu.Unlock()
		c.giveBack(in.to.bay, cost)
	}
}
