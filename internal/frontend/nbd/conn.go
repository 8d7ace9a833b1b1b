package nbd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/tempo"
	"causeway/internal/base/wait"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
)

// lingerTimeout bounds the wait for the replies to a client that has said goodbye.
const lingerTimeout = 30 * time.Second

// conn is a connection in the transmission phase. It has two goroutines: one
// reads and submits requests, and one sends whatever replies have gathered.
type conn struct {
	socket     net.Conn
	conn       net.Conn // socket, or TLS over it
	in         *proto.Reader
	hangUp     func()
	session    *session
	memory     *memory
	name       string
	export     frontend.Export
	info       frontend.Info
	structured bool
	status     bool // the client may ask for block status

	// When the current wait for the client began, or zero. Waiting for the
	// next request holds no memory and does not count.
	receivingSince, sendingSince atomic.Int64
	// idle is set while the reader waits for the next request, and over once it has read its last.
	idle, over atomic.Bool

	replied chan struct{} // out is no longer empty
	freed   chan struct{} // held has shrunk

	mu       sync.Mutex
	held     charge       // all requests whose replies are not yet sent
	out      *proto.Batch // replies to send; nil once nothing more will be sent
	finished charge       // the part of held that sending out frees
	early    int          // bytes of the next reply that probes have sent
	pingers  int          // probes that want keepalives
}

func newConn(socket net.Conn, h *handshake, m *memory, hangUp func()) *conn {
	return &conn{
		socket:     socket,
		conn:       h.conn,
		in:         proto.NewReader(h.conn),
		hangUp:     hangUp,
		session:    h.session,
		memory:     m,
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
	c.export.Close(err == nil)
	if err == nil || errors.Is(err, io.EOF) {
		c.linger(ctx)
	} else {
		// The error must be logged, so this is not hangUp.
		_ = c.conn.SetWriteDeadline(time.Now())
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

// linger waits until every request has been answered.
func (c *conn) linger(ctx context.Context) {
	defer time.AfterFunc(lingerTimeout, c.hangUp).Stop()
	for c.holding().requests > 0 {
		select {
		case <-c.freed:
		case <-ctx.Done():
			return
		}
	}
}

func (c *conn) send() {
	batch, to := new(proto.Batch), proto.NewWriter(c.conn)
	step := func() { c.sendingSince.Store(c.memory.now()) }
	for range c.replied {
		tempo.Yield()
		c.mu.Lock()
		if c.out == nil {
			c.mu.Unlock()
			return
		}
		finished := c.finished
		batch, c.out, c.finished = c.out, batch, charge{}
		c.mu.Unlock()

		if err := batch.Send(to, step); err != nil {
			c.hangUp()
		}
		c.sendingSince.Store(0)
		batch.Reset()
		c.memory.give(finished)

		c.mu.Lock()
		c.held = c.held.minus(finished)
		c.mu.Unlock()
		wait.Signal(c.freed)
	}
}

// receive returns nil when the client says goodbye.
func (c *conn) receive(ctx context.Context) error {
	var raw [proto.HeaderSize]byte
	for {
		c.idle.Store(true)
		_, err := io.ReadFull(c.in, raw[:])
		if c.idle.Store(false); err != nil {
			return err
		}
		h, ok := proto.ParseHeader(&raw)
		switch {
		case !ok:
			return errors.New("a request has the wrong magic number")
		case h.Command == proto.CmdDisconnect:
			c.endEarlyReply(ctx, h)
			return nil
		}
		if err := c.start(ctx, h); err != nil {
			return err
		}
	}
}

func (c *conn) start(ctx context.Context, h proto.Header) error {
	length := int64(h.Length)
	if errno := c.check(h); errno != OK || length == 0 || h.Command == proto.CmdFlush {
		return c.answerAtOnce(ctx, h, errno)
	}
	op, cost := frontend.OpZero, int64(0)
	switch {
	case h.Command == proto.CmdRead:
		op, cost = frontend.OpRead, length
	case h.Command == proto.CmdWrite:
		op, cost = frontend.OpWrite, max(int64(1)<<bits.Len64(uint64(length-1)), preferredBlock) // as buf.Get rounds it
	case h.Command == proto.CmdBlockStatus:
		op, cost = frontend.OpStatus, 8*maxExtents
	case h.Flags&proto.FlagNoHole != 0:
		return c.writeZeros(ctx, h)
	}
	r, err := c.admit(ctx, h, cost)
	if err != nil {
		return err
	}
	r.Op, r.Offset, r.Length = op, int64(h.Offset), length
	if op == frontend.OpWrite {
		r.Data = buf.Get(int(length))
		if err := c.readPayload(r.Data.B); err != nil {
			r.answer(EIO)
			return fmt.Errorf("a write was cut short: %v", err)
		}
	}
	return c.submit(ctx, r)
}

func (c *conn) submit(ctx context.Context, r *request) error {
	if err := c.payProof(ctx); err != nil {
		r.answer(EIO)
		return err
	}
	c.export.Submit(&r.Request)
	return nil
}

// check gives the errors of the specification's section "Error values".
func (c *conn) check(h proto.Header) Errno {
	allowed, writes, pastEnd := proto.FlagFUA, false, EINVAL
	switch h.Command {
	case proto.CmdRead:
		if c.structured {
			allowed |= proto.FlagDF // a read is always one chunk
		}
	case proto.CmdWrite:
		writes, pastEnd = true, ENOSPC
	case proto.CmdFlush:
	case proto.CmdTrim:
		writes = true
	case proto.CmdWriteZeroes:
		allowed |= proto.FlagNoHole | proto.FlagFastZero
		writes, pastEnd = true, ENOSPC
	case proto.CmdBlockStatus:
		if !c.status || h.Length == 0 {
			return EINVAL
		}
		allowed |= proto.FlagReqOne
	default:
		return EINVAL
	}
	const slowButFast = proto.FlagNoHole | proto.FlagFastZero
	size := uint64(c.info.Size)
	switch {
	case h.Flags&^allowed != 0:
		return EINVAL
	case writes && c.info.ReadOnly:
		return EPERM
	case h.Length > MaxPayload && (h.Command == proto.CmdRead || h.Command == proto.CmdWrite):
		return EINVAL
	case h.Offset > size || uint64(h.Length) > size-h.Offset:
		return pastEnd
	case h.Flags&slowButFast == slowButFast:
		return ENOTSUP
	}
	return OK
}

// answerAtOnce answers a request that the export need not see. That includes
// a flush, since every write that has been answered is already durable.
func (c *conn) answerAtOnce(ctx context.Context, h proto.Header, errno Errno) error {
	if h.Command == proto.CmdWrite {
		if _, err := io.CopyN(io.Discard, c.in, int64(h.Length)); err != nil {
			return err
		}
	}
	r, err := c.admit(ctx, h, 0)
	if err != nil {
		return err
	}
	r.answer(errno)
	return nil
}

// writeZeros serves a write-zeroes that forbids holes, as a run of writes.
func (c *conn) writeZeros(ctx context.Context, h proto.Header) error {
	at, end := int64(h.Offset), int64(h.Offset)+int64(h.Length)
	whole := &series{unfinished: end - at}
	for at < end {
		r, err := c.admit(ctx, h, proto.Step)
		if err != nil {
			return err
		}
		// Pieces end on round offsets, so that no block is split between two.
		length := min(end-at, proto.Step-at%proto.Step)
		r.Op, r.Offset, r.Length, r.series = frontend.OpWrite, at, length, whole
		r.Data = buf.Get(int(length))
		clear(r.Data.B)
		if err := c.submit(ctx, r); err != nil {
			return err
		}
		at += length
	}
	return nil
}

// admit waits until the connection may hold another request of this cost.
//
// The wait can be long, and meanwhile nothing is read, so the client's end goes
// unnoticed. It may have given up, connected again and written the same blocks.
// What it left unread here must then not be submitted on top of those writes.
func (c *conn) admit(ctx context.Context, h proto.Header, cost int64) (*request, error) {
	cost = max(cost, minCost)
	// Only this goroutine adds to held, so what it sees errs on the safe side.
	taken := c.memory.try(c.holding(), cost)
	if taken.requests == 0 {
		var err error
		if taken, err = c.await(ctx, cost); err != nil {
			return nil, err
		}
		if ctx.Err() != nil || proto.Broken(c.socket) {
			c.memory.give(taken)
			return nil, errors.New("the client left while its requests waited for room")
		}
	}
	c.mu.Lock()
	c.held = c.held.plus(taken)
	c.mu.Unlock()
	r := requests.Get().(*request)
	r.Reply, r.conn, r.header, r.charge = r, c, h, taken
	return r, nil
}

// await waits for the connection's own requests to make room, and queues behind
// other connections only when it has none.
func (c *conn) await(ctx context.Context, cost int64) (charge, error) {
	for held := c.holding(); held.requests > 0; held = c.holding() {
		if taken := c.memory.try(held, cost); taken.requests > 0 {
			return taken, nil
		}
		select {
		case <-c.freed:
		case <-ctx.Done():
			return charge{}, ctx.Err()
		}
	}
	if taken := c.memory.try(charge{}, cost); taken.requests > 0 {
		return taken, nil
	}
	return c.memory.queue(ctx, cost)
}

func (c *conn) readPayload(p []byte) error {
	defer c.receivingSince.Store(0)
	for at := 0; at < len(p); at += proto.Step {
		c.receivingSince.Store(c.memory.now())
		if _, err := io.ReadFull(c.in, p[at:min(at+proto.Step, len(p))]); err != nil {
			return err
		}
	}
	return nil
}
