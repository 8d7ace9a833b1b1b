package nbd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"causeway/internal/base/connlimit"
	"causeway/internal/base/procs"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
)

const (
	// handshakeTimeout outlasts a backend's own 15 s wait for the managers, so
	// that the client is told why an export did not open.
	handshakeTimeout = 30 * time.Second
	acceptBackoff    = 100 * time.Millisecond
	// maxHandshakes bounds the clients that have yet to open an export.
	maxHandshakes = 2048
)

// Server serves a Backend. Its fields must not change after the first Serve.
type Server struct {
	Backend frontend.Backend
	// TLS, if set, makes STARTTLS a condition of everything else.
	TLS *tls.Config
	// Admit, if set, says which addresses may connect. Others are hung up on.
	Admit func(netip.Addr) bool
	// Procs, if set, says when to wait for a fuller batch.
	Procs *procs.Governor
	// Log may be nil.
	Log *slog.Logger

	once   sync.Once
	memory *memory
}

// Serve accepts clients until ctx ends, which returns nil, or the listener is
// closed. Either way it closes the listener and its connections, and waits for
// their exports to close. Several listeners may be served at once; they share
// one memory budget.
//
// Nothing is sent once ctx has ended. A backend that stops with it fails its requests,
// and a client takes an error for final, where it would repeat a request that got no answer.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	s.once.Do(func() {
		if s.Log == nil {
			s.Log = slog.New(slog.DiscardHandler)
		}
		s.memory = newMemory(s.Log)
	})
	var conns sync.WaitGroup
	defer conns.Wait()
	serving := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns.Go(func() {
		<-ctx.Done()
		_ = l.Close()
	})
	if err := proto.CheckKernel(l); err != nil && ctx.Err() == nil {
		return fmt.Errorf("accept NBD clients: %w", err)
	}
	handshakes := connlimit.New(maxHandshakes)
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			negotiated := handshakes.Add(socket)
			conns.Go(func() { s.serveSocket(serving, ctx, socket, negotiated) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept NBD clients: %w", err)
		default:
			// Out of file descriptors, say. Connected clients must not suffer for it.
			s.Log.Warn("cannot accept an NBD client", "error", err)
			time.Sleep(acceptBackoff)
		}
	}
}

func (s *Server) serveSocket(serving, ctx context.Context, socket net.Conn, negotiated func()) {
	defer negotiated()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = socket.Close() })

	h := handshake{server: s, conn: socket}
	h.client.Process, h.client.Local = processOf(socket)
	h.session = &session{socket: socket, local: h.client.Local, ctx: ctx, hangUp: hangUp}
	h.session.muted = func() bool { return serving.Err() != nil || ctx.Err() != nil }
	h.client.Session = h.session
	if peer, ok := socket.RemoteAddr().(interface{ AddrPort() netip.AddrPort }); ok {
		h.client.Addr = peer.AddrPort().Addr().Unmap()
	}
	if s.Admit != nil && !s.Admit(h.client.Addr) {
		s.Log.Info("refused an NBD client outside the allowed networks", "client", socket.RemoteAddr())
		return
	}
	err := h.run(ctx)
	if err == nil {
		negotiated()
		proto.Patient(socket)
		proto.Widen(socket)
		memory, done := s.memory.open(h.export.Info().Device)
		defer done()
		err = newConn(socket, &h, memory, hangUp).run(ctx)
	} else {
		h.withdraw()
	}
	if err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil {
		s.Log.Info("dropped an NBD client", "client", socket.RemoteAddr(), "error", err)
	}
	_ = h.conn.Close() // ends TLS in good order
}
