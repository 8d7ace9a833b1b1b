// Package nbdclient is a pipelined NBD client for tests, the demo and
// benchmarks. It runs over any net.Conn, and under testing/synctest. It is
// made for Causeway's server, which answers a read in one piece.
package nbdclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// A request fails with the server's nbd.Errno, which leaves the connection
// usable, or with an error that wraps ErrClosed.
var (
	ErrClosed   = errors.New("the NBD connection is closed")
	ErrProtocol = errors.New("the server broke the NBD protocol")
)

// Request is one command. The client owns it, and Data, until Done is called.
type Request struct {
	Command proto.Command
	Flags   proto.Flags
	Offset  int64
	Data    []byte            // what to write, or where to read to
	Length  int64             // for the other commands
	Extents []frontend.Extent // the answer to a block status
	// Done runs on the goroutine that reads replies. It may call Start, but must not block.
	Done func(error)
}

// Client is a connection to one export. It is safe for concurrent use. The
// caller bounds how many requests are in flight.
type Client struct {
	socket net.Conn
	conn   net.Conn // socket, or TLS over it
	info   frontend.Info
	queued chan struct{}
	closed chan struct{}

	mu       sync.Mutex
	out      *stream.Batch
	inFlight map[uint64]*Request
	cookie   uint64
	err      error // why the connection ended
}

func newClient(socket, conn net.Conn, info frontend.Info) *Client {
	c := &Client{
		socket:   socket,
		conn:     conn,
		info:     info,
		queued:   make(chan struct{}, 1),
		closed:   make(chan struct{}),
		out:      new(stream.Batch),
		inFlight: make(map[uint64]*Request),
	}
	go c.run()
	return c
}

// Info describes the export.
func (c *Client) Info() frontend.Info { return c.info }

// Closed is closed once the connection has ended and every Done has returned.
func (c *Client) Closed() <-chan struct{} { return c.closed }

// Close hangs up without a clean disconnect, as a crash would, and fails what is in
// flight. It waits for those callbacks, so none of them may call it.
func (c *Client) Close() {
	c.fail(ErrClosed)
	<-c.closed
}

// Disconnect disconnects cleanly, which frees a volume that this connection owns, and
// waits for the server to hang up. If ctx ends first, it closes the connection.
func (c *Client) Disconnect(ctx context.Context) {
	defer context.AfterFunc(ctx, c.Close)()
	_ = c.Do(&Request{Command: proto.CmdDisconnect}) // it has no reply, so it fails when the connection ends
	<-c.closed
}

// Start sends a request without blocking. Requests go out in the order of the
// calls. If Start returns an error, nothing was sent and Done is not called.
func (c *Client) Start(r *Request) error {
	if r.Command == proto.CmdRead || r.Command == proto.CmdWrite {
		r.Length = int64(len(r.Data))
	}
	if r.Length < 0 || r.Length > math.MaxUint32 {
		return fmt.Errorf("an NBD request cannot be %d bytes long", r.Length)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return c.err
	}
	if c.out.Empty() {
		c.queued <- struct{}{} // has room: the sender takes the token before the batch
	}
	c.cookie++
	c.inFlight[c.cookie] = r
	var scratch [proto.HeaderSize]byte
	h := proto.Header{Flags: r.Flags, Command: r.Command, Cookie: c.cookie, Offset: uint64(r.Offset), Length: uint32(r.Length)}
	c.out.Copy(h.Append(scratch[:0]))
	if r.Command == proto.CmdWrite {
		c.out.Add(buf.Buf{B: r.Data})
	}
	return nil
}

// Do sends a request and waits for its result. It sets r.Done.
func (c *Client) Do(r *Request) error {
	result := make(chan error, 1)
	r.Done = func(err error) { result <- err }
	if err := c.Start(r); err != nil {
		return err
	}
	return <-result
}

// Read fills p from an offset.
func (c *Client) Read(p []byte, offset int64) error {
	return c.Do(&Request{Command: proto.CmdRead, Offset: offset, Data: p})
}

// Write writes p at an offset.
func (c *Client) Write(p []byte, offset int64) error {
	return c.Do(&Request{Command: proto.CmdWrite, Offset: offset, Data: p})
}

// Zero makes a range read as zeros.
func (c *Client) Zero(offset, length int64) error {
	return c.Do(&Request{Command: proto.CmdWriteZeroes, Offset: offset, Length: length})
}

// Status returns the extents of a range, or of its beginning.
func (c *Client) Status(offset, length int64) ([]frontend.Extent, error) {
	r := Request{Command: proto.CmdBlockStatus, Offset: offset, Length: length}
	err := c.Do(&r)
	return r.Extents, err
}

func (c *Client) fail(err error) {
	c.mu.Lock()
	if c.err == nil {
		c.err = err
		close(c.queued)
	}
	c.mu.Unlock()
	// A child that another goroutine has just forked has a copy of the descriptor, and would keep the connection open.
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		_ = tcp.CloseWrite()
	}
	_ = c.socket.Close()
}

func (c *Client) run() {
	defer close(c.closed)
	var sender sync.WaitGroup
	sender.Go(c.send)
	replies := replyReader{client: c, in: stream.NewReader(c.conn)}
	defer replies.in.Release()
	var err error
	for err == nil {
		err = replies.next()
	}
	c.fail(fmt.Errorf("%w: %w", ErrClosed, err))

	// Start changes nothing now. The sender may still be reading a request's Data.
	sender.Wait()
	c.out.Reset()
	for _, cookie := range slices.Sorted(maps.Keys(c.inFlight)) {
		c.inFlight[cookie].Done(c.err)
	}
}

func (c *Client) send() {
	to := stream.NewWriter(c.conn, nil)
	batch := new(stream.Batch)
	for range c.queued {
		c.mu.Lock()
		batch, c.out = c.out, batch
		c.mu.Unlock()
		err := batch.Send(to, nil)
		batch.Reset()
		if err != nil {
			c.fail(fmt.Errorf("%w: %w", ErrClosed, err))
			return
		}
	}
}
