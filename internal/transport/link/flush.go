package link

import (
	"context"
	"sync"
	"sync/atomic"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/base/wait"
)

// inlineLimit is the largest batch that a goroutine with other work encrypts and writes itself. It is well under a burst.
const inlineLimit = 128 << 10

// The states of a connection's sending side. Whoever moves it from flushIdle
// puts it in the outbox, so at most one goroutine flushes it at a time.
const (
	flushIdle int32 = iota
	flushRunning
	flushAgain
)

// outbox lists the connections that have frames to send. A reader corks it
// while it works through a read, and then flushes it: so a reply or onward call
// made by a handler is written with no goroutine woken, together with the
// others that the same read caused. With no cork in, one goroutine is woken for all.
type outbox struct {
	procs *procs.Governor
	corks atomic.Int32
	kick  chan struct{}

	mu    sync.Mutex
	dirty []*conn
	next  int // dirty[:next] have been taken
}

func (o *outbox) add(c *conn) {
	o.mu.Lock()
	o.dirty = append(o.dirty, c)
	o.mu.Unlock()
	if o.corks.Load() == 0 {
		wait.Signal(o.kick)
	}
}

func (o *outbox) cork() { o.corks.Add(1) }

// uncork flushes, unless other readers may be waiting for the same processor.
// Their frames then leave in the same writes.
func (o *outbox) uncork() {
	if o.corks.Add(-1); o.procs.Single() {
		wait.Signal(o.kick)
	} else {
		o.flush()
	}
}

// flush returns how many frames it wrote itself.
func (o *outbox) flush() (frames int) {
	for c := o.take(); c != nil; c = o.take() {
		frames += c.flush()
	}
	return frames
}

func (o *outbox) take() *conn {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.next == len(o.dirty) {
		return nil
	}
	c := o.dirty[o.next]
	if o.next++; 2*o.next >= len(o.dirty) {
		left := copy(o.dirty, o.dirty[o.next:])
		clear(o.dirty[left:])
		o.dirty, o.next = o.dirty[:left], 0
	}
	return c
}

func (o *outbox) run(ctx context.Context) {
	context.AfterFunc(ctx, func() { wait.Signal(o.kick) }) // a select in each round would cost 1% of a node
	for range o.kick {
		if ctx.Err() != nil {
			return
		}
		o.procs.Yield()
		o.procs.Rest(o.flush())
	}
}

// send queues a frame of the link's own.
func (c *conn) send(typ frameType, header []byte, body buf.Buf) { c.sendTagged(typ, 0, header, body) }

func (c *conn) sendTagged(typ frameType, tag uint8, header []byte, body buf.Buf) {
	c.mu.Lock()
	c.queue(typ, tag, 0, header, body)
	c.mu.Unlock()
	c.wake()
}

// queue needs c.mu, and a wake after it.
func (c *conn) queue(typ frameType, tag uint8, id uint64, header []byte, body buf.Buf) {
	if c.pending == nil {
		c.pending = newBatch()
	}
	c.load.unsent += c.pending.add(typ, tag, id, header, body)
}

func (c *conn) wake() {
	if c.state.Swap(flushAgain) == flushIdle {
		c.node.outbox.add(c)
	}
}

// take returns the next frames to write, and how many of their bytes count as load.
func (c *conn) take() (b *batch, queued int) {
	c.state.Store(flushRunning)
	c.mu.Lock()
	b, c.pending = c.pending, nil
	if b == nil {
		b = newBatch()
	}
	if c.fillLarge(b) {
		c.state.Store(flushAgain)
	}
	c.mu.Unlock()
	queued = b.size
	if !c.accepted && c.peer.fill(c, b) {
		c.state.Store(flushAgain)
	}
	if c.carrying.Load() && c.fillCarried(b) {
		c.state.Store(flushAgain)
	}
	c.sock.loans.tell(b)
	c.signCounts(b)
	return b, queued
}

// flush writes one batch without waiting. What is too large for that, or does
// not fit the socket, goes to a goroutine that lives as long as there is more.
func (c *conn) flush() (frames int) {
	b, queued := c.take()
	if b.size > inlineLimit {
		c.node.spawn(func() { c.keepFlushing(c.write(b, queued)) })
		return 0
	}
	frames, err := b.frames, b.encode(c.secured, c.sock)
	c.wrote(b, queued)
	switch {
	case err != nil:
		c.close()
	case !c.sock.trySend():
		c.node.spawn(func() { c.keepFlushing(c.sock.finish()) })
		return 0
	}
	if !c.state.CompareAndSwap(flushRunning, flushIdle) {
		c.node.outbox.add(c)
	}
	return frames
}

func (c *conn) keepFlushing(err error) {
	for {
		if err != nil && !c.keepsCallsAfter(err) {
			c.close()
		}
		if c.state.CompareAndSwap(flushRunning, flushIdle) {
			return
		}
		err = c.write(c.take())
	}
}

// write sends a batch of any size, a burst at a time.
func (c *conn) write(b *batch, queued int) error {
	defer c.wrote(b, queued)
	if err := c.ctx.Err(); err != nil {
		return err
	}
	if err := b.encode(c.secured, c.sock); err != nil {
		return err
	}
	return c.sock.send()
}

func (c *conn) wrote(b *batch, queued int) {
	c.sock.flushes.Add(1)
	if b.matters {
		c.spoke.Add(1)
	}
	c.node.counts.sent.Add(uint64(b.size))
	b.free()
	if queued > 0 {
		c.mu.Lock()
		c.load.unsent -= queued
		c.sent()
		c.mu.Unlock()
	}
}
