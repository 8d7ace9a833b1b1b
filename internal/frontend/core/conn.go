package core

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/procs"
	"causeway/internal/base/wait"
	"causeway/internal/frontend"
	"causeway/internal/frontend/stream"
)

// maxLoose is how many bytes of short messages may wait to be sent before Pace holds the reader up.
const maxLoose = 64 << 10

// Conn is a client that has opened an export. The protocol reads
// its requests, and a goroutine sends whatever replies have gathered.
type Conn struct {
	*Client
	In    *stream.Reader
	Procs *procs.Governor

	conn    net.Conn // Socket, or TLS over it
	name    string
	memory  *account
	limits  frontend.Limits
	release func()
	sender  sync.WaitGroup

	// Waiting for the next request holds no memory, and is no step.
	receiving, soliciting, sending step
	// awaiting is when Await began, on the memory's clock, or zero.
	awaiting atomic.Int64

	replied chan struct{} // out is no longer empty
	// freed and sent both mean that held has shrunk. The first is for Await, and the second for the reader.
	freed, sent chan struct{}

	// loose counts the bytes of short messages that are unsent. No pool pays for them.
	loose atomic.Int64

	mu          sync.Mutex
	held        Charge        // all requests whose replies are not yet sent
	out         *stream.Batch // replies to send; nil once nothing more will be sent
	finished    Charge        // the part of held that sending out frees
	said        int64         // the part of loose that is in out
	last        bool          // the connection ends once out is sent
	owed, moved int64         // bytes that were asked for, and those that have come in this step
}

// Options describe a connection.
type Options struct {
	// Conn is the client's socket, or TLS over it.
	Conn net.Conn
	// Name, Device and Limits are its export's.
	Name   string
	Device any
	Limits frontend.Limits
	Budget *Budget
	// Procs, if set, says when to wait for a fuller batch.
	Procs *procs.Governor
	// AwaitRoom is as in stream.Writer.
	AwaitRoom func() (int, error)
	// ReadsToEnd leaves a client that has closed to the reader, which may yet find a clean disconnect. Its replies are dropped.
	ReadsToEnd bool
}

// Transmit ends a client's handshake. The connection must be stopped.
func (c *Client) Transmit(o Options) *Conn {
	c.negotiated()
	conn := &Conn{
		Client: c, In: stream.NewReader(o.Conn), Procs: o.Procs, conn: o.Conn, name: o.Name, limits: o.Limits, out: new(stream.Batch),
		replied: make(chan struct{}, 1), freed: make(chan struct{}, 1), sent: make(chan struct{}, 1),
	}
	account, done := o.Budget.open(o.Device)
	conn.memory = account
	c.transmitting.Store(conn)
	untrack := o.Budget.track(conn)
	conn.release = func() {
		untrack()
		done()
	}
	to := stream.NewWriter(o.Conn, o.Procs)
	to.AwaitRoom = o.AwaitRoom
	conn.sender.Go(func() { conn.send(to, o.ReadsToEnd) })
	return conn
}

// Linger waits until every request has been answered. It needs no limit of its own: the export finishes every
// request, and a client that takes no replies is hung up on when others need its memory, as before its clean disconnect.
func (c *Conn) Linger(ctx context.Context) {
	c.awaitSending(ctx, func() bool { return !c.Busy() && c.loose.Load() == 0 })
}

// Pace waits while too many short messages are unsent. A reader that uses Say calls it before each request.
func (c *Conn) Pace(ctx context.Context) {
	c.awaitSending(ctx, func() bool { return c.loose.Load() <= maxLoose })
}

func (c *Conn) awaitSending(ctx context.Context, enough func() bool) {
	for !enough() {
		select {
		case <-c.sent:
		case <-ctx.Done():
			return
		}
	}
}

// Abandon makes the sender wait for the client no longer. Unlike HangUp, it lets the handler's error be logged.
func (c *Conn) Abandon() { _ = c.conn.SetWriteDeadline(time.Now()) }

// Stop drops the replies that are unsent, and all later ones.
func (c *Conn) Stop() {
	c.mu.Lock()
	unsent, finished := c.out, c.finished
	c.out, c.finished = nil, Charge{}
	c.mu.Unlock()
	unsent.Reset()
	c.memory.give(finished)
	close(c.replied)
	c.sender.Wait()
	c.release()
}

// Busy reports whether any request's reply has yet to be sent.
func (c *Conn) Busy() bool { return c.holding().requests > 0 }

func (c *Conn) holding() Charge {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held
}

// Reply has add queue a request's reply, and frees its charge once that is sent. It never blocks.
// add runs under the connection's lock, and not at all once the connection has stopped.
func (c *Conn) Reply(charge Charge, add func(*stream.Batch)) {
	c.memory.served(charge)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out == nil {
		c.memory.give(charge)
		return
	}
	add(c.out)
	if c.finished.requests == 0 {
		wait.Signal(c.replied)
	}
	c.finished = c.finished.plus(charge)
}

// Lighten gives back the memory of a finished write whose reply must wait, and returns what is left of its
// charge. Its client may read nothing until it has sent the rest.
func (c *Conn) Lighten(charge Charge) Charge {
	if c.sending.since.Load() == 0 {
		return charge
	}
	left := Charge{requests: charge.requests}
	data := charge.minus(left)
	c.memory.served(data)
	c.memory.give(data)
	c.hold(Charge{}.minus(data))
	wait.Signal(c.freed)
	return left
}

// Free gives back the charge of a request that gets no reply.
func (c *Conn) Free(charge Charge) { c.Reply(charge, func(*stream.Batch) {}) }

// Say queues a short message, of about this length, that no request was charged for.
func (c *Conn) Say(length int, add func(*stream.Batch)) {
	c.Reply(Charge{}, func(out *stream.Batch) {
		add(out)
		c.said += int64(length)
		c.loose.Add(int64(length))
	})
}

// lastWordWait is how long SayLast gives a client that reads nothing.
const lastWordWait = 500 * time.Millisecond

// SayLast is Say, after which the client is hung up on.
func (c *Conn) SayLast(length int, add func(*stream.Batch)) {
	c.Say(length, func(out *stream.Batch) {
		add(out)
		c.last = true
	})
	time.AfterFunc(lastWordWait, c.hangUp)
}

func (c *Conn) send(to *stream.Writer, readsToEnd bool) {
	batch := new(stream.Batch)
	step := func() { c.sending.since.Store(c.memory.now()) }
	for range c.replied {
		c.Procs.Yield()
		c.mu.Lock()
		if c.out == nil {
			c.mu.Unlock()
			return
		}
		finished, said, last := c.finished, c.said, c.last
		batch, c.out, c.finished, c.said = c.out, batch, Charge{}, 0
		c.mu.Unlock()

		failed := c.Muted() || batch.Send(to, step) != nil
		leftToReader := failed && readsToEnd && !c.Muted() && stream.Ended(c.Socket)
		if last || failed && !leftToReader {
			c.hangUp()
		}
		c.sending.since.Store(0)
		batch.Reset()
		c.memory.give(finished)

		c.mu.Lock()
		c.held = c.held.minus(finished)
		c.mu.Unlock()
		c.loose.Add(-said)
		wait.Signal(c.freed)
		wait.Signal(c.sent)
	}
}

// ReadPayload reads data that holds memory. A client that stops within it may be hung up on.
func (c *Conn) ReadPayload(p []byte) error {
	defer c.receiving.since.Store(0)
	for at := 0; at < len(p); at += procs.Slice {
		slice := p[at:min(at+procs.Slice, len(p))]
		if len(p) > procs.Small {
			c.Procs.GiveWay(len(slice))
		}
		if at%stream.Step == 0 {
			c.receiving.since.Store(c.memory.now())
		}
		if _, err := io.ReadFull(c.In, slice); err != nil {
			return err
		}
	}
	return nil
}

// Owe takes note that the client was asked for more bytes, for which memory is held. A negative count
// means that they have come, or are no longer wanted. A client that withholds them may be hung up on.
func (c *Conn) Owe(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := c.owed == 0
	c.owed += bytes
	c.moved += max(-bytes, 0)
	switch {
	case c.owed == 0:
		c.soliciting.since.Store(0)
	case began, c.moved >= stream.Step:
		c.moved = 0
		c.soliciting.since.Store(c.memory.now())
	}
}
