package link

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/fifo"
	"causeway/internal/cluster/wire"
)

// inlet is where one connection's calls enter one Node. It counts the memory that they tie up, and holds later ones back.
type inlet struct {
	conn *conn
	to   *Node
	// ctx ends with the connection, or with the Node.
	ctx context.Context

	// conn.mu guards these.
	load load
	room chan struct{} // non-nil while somebody waits for load to fall
	// queued is a bay's calls that have yet to start (window.go).
	queued     fifo.Queue[*Request]
	queuedCost int
}

// openInlet is for a server in a bay. Only the reader calls it.
func (c *conn) openInlet(to *Node) *inlet {
	ctx, end := context.WithCancel(c.ctx)
	forget := context.AfterFunc(to.open, end)
	context.AfterFunc(ctx, func() { forget() })
	in := &inlet{conn: c, to: to, ctx: ctx}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bayInlets = append(slices.DeleteFunc(c.bayInlets, func(old *inlet) bool { return old.to.open.Err() != nil }), in)
	return in
}

// inBay reports whether the inlet is not the connection's own, and so may not stop its reader.
func (in *inlet) inBay() bool { return in != &in.conn.inlet }

// closed reports whether a server has left its bay. It then starts no call, and its replies are dropped.
func (in *inlet) closed() bool { return in.inBay() && in.to.open.Err() != nil }

func (c *conn) readCall(f prefix) error {
	if c.addressed.to != 0 {
		return c.readBayCall(f)
	}
	r := c.newRequest(f)
	var err error
	if r.refusal = c.refusalOf(f); r.refusal == wire.OK {
		err = c.readRequest(f, r)
	} else {
		err = c.frames.skip(f)
	}
	if err == nil {
		c.inlet.start(r)
	}
	return err
}

// newRequest is for the reader.
func (in *inlet) newRequest(f prefix) *Request {
	c, r := in.conn, requests.Get().(*Request)
	r.From, r.conn, r.in, r.kind, r.id = c.caller(), c, in, wire.Kind(f.tag), f.id
	r.suite, r.lane, r.turn = f.suite, c.turns.newest, c.turns.heard
	return r
}

func (in *inlet) refusalOf(f prefix) wire.Code {
	switch {
	case !wire.Kind(f.tag).Allows(in.conn.remote.Role):
		return wire.Denied
	case !in.conn.fits(f):
		return wire.Invalid
	case in.to.handlers[f.tag].Load() == nil:
		return wire.Busy
	}
	return wire.OK
}

// readRequest reads the rest of a call, and books its body and its reply's.
func (c *conn) readRequest(f prefix, r *Request) (err error) {
	if err := c.book(int(f.body)); err != nil {
		return err
	}
	r.header, r.body, err = c.frames.payload(f, r.header)
	if err == nil {
		r.expected = c.to.memory.replySize(r.kind, r.header)
		err = c.book(r.expected)
	}
	if err != nil {
		c.unbook(int(f.body))
	}
	return err
}

// start hands a call that has been booked to its handler.
func (in *inlet) start(r *Request) {
	r.Header, r.Body = r.header, r.body
	in.conn.mu.Lock()
	in.load.requests++
	in.load.requestBytes += len(r.header)
	in.conn.mu.Unlock()
	if r.refusal != wire.OK {
		r.Reply(r.refusal, nil, buf.Buf{})
	} else if !r.startInTurn() {
		r.Reply(wire.Busy, nil, buf.Buf{}) // the caller has moved on, and ignores this
	}
}

// load is the memory that one connection's other end has tied up here.
type load struct {
	requests, requestBytes int // read and not yet answered
	unsent                 int // bytes queued and not yet written; the connection's own inlet counts all of those
	pooled                 int // how much of those bytes the node's memory has counted
	booked                 int // and how much of them is booked there
}

const (
	maxRequests     = 16 << 10
	maxRequestBytes = 128 << 20
	maxUnsent       = 16 << 20
)

func (l load) full() bool {
	return l.requests >= maxRequests || l.requestBytes >= maxRequestBytes || l.unsent >= maxUnsent
}

// full reports whether the inlet should start no more calls for now. It needs conn.mu, and follows every change of the load.
// A bay also waits for a caller that takes no replies.
func (in *inlet) full() bool {
	return in.overShare() || in.inBay() && in.conn.overShare()
}

// eased needs conn.mu.
func (in *inlet) eased() {
	if !in.full() && in.room != nil {
		close(in.room)
		in.room = nil
	}
}

// sent follows a fall in the unsent bytes, for which any inlet may be waiting. It needs c.mu.
func (c *conn) sent() {
	c.eased()
	for _, in := range c.bayInlets {
		if in.room != nil {
			in.eased()
		}
	}
}

// awaitRoom waits while the inlet is full.
func (in *inlet) awaitRoom() error {
	in.conn.mu.Lock()
	if !in.full() {
		in.conn.mu.Unlock()
		return nil
	}
	room := make(chan struct{})
	in.room = room
	in.conn.mu.Unlock()
	return in.holdUntil(room)
}

// holdUntil waits for room. If that stops the reader, pings go unread, so it sends acks: back-pressure must not look like a cut.
func (in *inlet) holdUntil(room <-chan struct{}) error {
	c := in.conn
	if !in.inBay() {
		c.drained()
	}
	beat := time.NewTicker(ackEvery)
	defer beat.Stop()
	notice := newHoldNotice(c.node.now())
	for {
		select {
		case <-room:
			return nil
		case <-in.ctx.Done():
			return in.ctx.Err()
		case <-beat.C:
			c.mu.Lock()
			in.eased() // other connections may have made room
			c.mu.Unlock()
			if in.inBay() {
				continue
			}
			if c.state.Load() == flushIdle {
				c.send(frameAck, nil, buf.Buf{})
			}
			notice.give(c)
		}
	}
}
