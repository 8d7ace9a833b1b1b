package nbd

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/procs"
	"causeway/internal/base/wait"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
)

// conn is a connection in the transmission phase. It has two goroutines: one
// reads and submits requests, and one sends whatever replies have gathered.
type conn struct {
	socket     net.Conn
	conn       net.Conn // socket, or TLS over it
	in         *proto.Reader
	hangUp     func()
	session    *session
	memory     *account
	procs      *procs.Governor
	name       string
	export     frontend.Export
	info       frontend.Info
	structured bool
	status     bool // the client may ask for block status

	// parting is set once the client's stream is known to have a goodbye in it, and goodbyeAhead once that stream has ended too. Only the reader uses them.
	parting, goodbyeAhead bool

	// Waiting for the next request holds no memory, and is no step.
	receiving, sending step
	// idle is set while the reader waits for the next request, and over once it has read its last.
	idle, over atomic.Bool
	// noRoom is set while the sender waits for the client to read, and abandoned once it is to wait no longer.
	noRoom, abandoned atomic.Bool

	replied chan struct{} // out is no longer empty
	freed   chan struct{} // held has shrunk

	mu       sync.Mutex
	held     charge       // all requests whose replies are not yet sent
	out      *proto.Batch // replies to send; nil once nothing more will be sent
	finished charge       // the part of held that sending out frees
	early    int          // bytes of the next reply that probes have sent
	pingers  int          // probes that want keepalives
}

func newConn(socket net.Conn, h *handshake, m *account, hangUp func()) *conn {
	return &conn{
		socket:     socket,
		conn:       h.conn,
		in:         proto.NewReader(h.conn),
		hangUp:     hangUp,
		session:    h.session,
		memory:     m,
		procs:      h.server.Procs,
		name:       h.name,
		export:     h.export,
		info:       h.export.Info(),
		structured: h.structured,
		status:     h.statusFor != nil && *h.statusFor == h.name,
		replied:    make(chan struct{}, 1),
		freed:      make(chan struct{}, 1),
		out:        new(proto.Batch),
	}
}

func (c *conn) run(ctx context.Context) error {
	defer c.memory.track(c)()
	var sender sync.WaitGroup
	sender.Go(c.send)

	c.session.conn.Store(c)
	err := c.receive(ctx)
	c.over.Store(true)
	c.in.Release()
	c.export.Close(err == nil || c.goodbyeAhead) // a client that has closed takes no replies, so the reader may never get that far
	if err == nil || errors.Is(err, io.EOF) {
		c.linger(ctx)
	} else {
		// The error must be logged, so this is not hangUp.
		_ = c.conn.SetWriteDeadline(time.Now())
		c.abandoned.Store(true)
	}

	c.mu.Lock()
	unsent, finished := c.out, c.finished
	c.out, c.finished = nil, charge{}
	c.mu.Unlock()
	unsent.Reset()
	c.memory.give(finished)
	close(c.replied)
	sender.Wait()
	return err
}

func (c *conn) holding() charge {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held
}

// linger waits until every request has been answered. It needs no limit of its own: the export finishes
// every request, and a client that takes no replies is hung up on when others need its memory, as before its goodbye.
func (c *conn) linger(ctx context.Context) {
	for c.holding().requests > 0 {
		select {
		case <-c.freed:
		case <-ctx.Done():
			return
		}
	}
}

func (c *conn) send() {
	batch, to := new(proto.Batch), proto.NewWriter(c.conn, c.procs)
	to.AwaitRoom = c.awaitRoom
	step := func() { c.sending.since.Store(c.memory.now()) }
	for range c.replied {
		c.procs.Yield()
		c.mu.Lock()
		if c.out == nil {
			c.mu.Unlock()
			return
		}
		finished := c.finished
		batch, c.out, c.finished = c.out, batch, charge{}
		c.mu.Unlock()

		if c.session.muted() || batch.Send(to, step) != nil {
			c.hangUp()
		}
		c.sending.since.Store(0)
		batch.Reset()
		c.memory.give(finished)

		c.mu.Lock()
		c.held = c.held.minus(finished)
		c.mu.Unlock()
		wait.Signal(c.freed)
	}
}
