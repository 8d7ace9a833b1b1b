// Package core is what the block protocols' servers share: the accept loop, one memory
// budget, admission, and the sending of replies. A protocol adds only its parsing.
package core

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/connlimit"
	"causeway/internal/frontend"
	"causeway/internal/frontend/stream"
)

const (
	// HandshakeTimeout outlasts a backend's own 15 s wait for the managers, so
	// that the client is told why an export did not open.
	HandshakeTimeout = 30 * time.Second
	acceptBackoff    = 100 * time.Millisecond
	// maxHandshakes bounds the clients that have yet to ask for an export, and maxOpening those that have yet to get one.
	// The second allows for all the clients of another gateway, since the oldest, which is closed, is the next to be served.
	maxHandshakes, maxOpening = 2048, 16_384

	// answersWithin is three of the keepalives that Go has every socket send.
	answersWithin = 45 * time.Second
	// answerKept spares a system call for each connection at each report, of which a storm of connections makes many.
	answerKept = 2 * time.Second
)

// Acceptor accepts one protocol's clients.
type Acceptor struct {
	Protocol string
	// Admit, if set, says which addresses may connect. Others are hung up on.
	Admit func(netip.Addr) bool
	// Handle serves a client until its context ends, at the latest. The error is logged.
	Handle func(context.Context, *Client) error
	Log    *slog.Logger
}

// Serve accepts clients until ctx ends, which returns nil, or the listener is
// closed. Either way it closes the listener and its connections, and waits for their handlers.
//
// Nothing is sent once ctx has ended. A backend that stops with it fails its requests,
// and a client takes an error for final, where it would repeat a request that got no answer.
func (a Acceptor) Serve(ctx context.Context, l net.Listener) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	serving := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns.Go(func() {
		<-ctx.Done()
		_ = l.Close()
	})
	handshakes, perClient := connlimit.New(maxHandshakes), &quotas{open: map[string]int{}}
	opening := connlimit.NewLarge(maxOpening)
	for {
		handshakes.AwaitRoom()
		socket, err := l.Accept()
		switch {
		case err == nil:
			client := &Client{Socket: socket, serving: serving, negotiated: handshakes.Add(socket), opening: opening, quotas: perClient}
			conns.Go(func() { a.serve(ctx, client) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept %s clients: %w", a.Protocol, err)
		default:
			// Out of file descriptors, say. Connected clients must not suffer for it.
			a.Log.Warn("cannot accept an "+a.Protocol+" client", "error", err)
			time.Sleep(acceptBackoff)
		}
	}
}

func (a Acceptor) serve(ctx context.Context, c *Client) {
	defer func() { c.negotiated() }()
	defer c.uncount()
	c.ctx, c.hangUp = context.WithCancel(ctx)
	defer c.hangUp()
	c.AfterEnd(func() { _ = c.Socket.Close() })

	if peer, ok := c.Socket.RemoteAddr().(interface{ AddrPort() netip.AddrPort }); ok {
		c.Info.Addr = peer.AddrPort().Addr().Unmap()
	}
	if a.Admit != nil && !a.Admit(c.Info.Addr) {
		a.Log.Info("refused an "+a.Protocol+" client outside the allowed networks", "client", c.Socket.RemoteAddr())
		return
	}
	err := a.Handle(c.ctx, c)
	if err != nil && !errors.Is(err, io.EOF) && c.ctx.Err() == nil {
		a.Log.Info("dropped an "+a.Protocol+" client", "client", c.Socket.RemoteAddr(), "error", err)
	}
}

// Client is an accepted socket. It has the part of a frontend.Session that needs no protocol.
type Client struct {
	Socket net.Conn
	// Info has its address. The protocol adds the rest.
	Info frontend.ClientInfo

	serving, ctx context.Context // the second ends with the connection
	hangUp       func()
	negotiated   func() // takes it out of the count of handshakes
	opening      *connlimit.Set
	quotas       *quotas
	holder       *string                   // whom Count has charged
	transmitting atomic.Pointer[Conn]      // nil during the handshake
	answered     atomic.Pointer[time.Time] // when Answers last found that it does
}

// HangUp implements frontend.Session.
func (c *Client) HangUp() { c.hangUp() }

// AfterEnd implements frontend.Session.
func (c *Client) AfterEnd(f func()) { context.AfterFunc(c.ctx, f) }

// Answers implements frontend.Session.
func (c *Client) Answers() bool {
	at := c.answered.Load()
	if c.Info.Local || at != nil && time.Since(*at) < answerKept {
		return true
	}
	heard := stream.HeardWithin(c.Socket, answersWithin)
	if heard {
		c.answered.Store(new(time.Now()))
	}
	return heard
}

// Muted reports whether the socket is about to be closed. It looks at Serve's own context too,
// since the contexts below that end one by one, and the backend's may be the first.
func (c *Client) Muted() bool { return c.serving.Err() != nil || c.ctx.Err() != nil }
