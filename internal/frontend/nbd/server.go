package nbd

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"

	"causeway/internal/base/procs"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/stream"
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
	// Budget is shared with the process's other front ends. Without one, the server has its own.
	Budget *core.Budget
	// Log may be nil.
	Log *slog.Logger

	once sync.Once
}

// Serve accepts clients as core.Acceptor does. Several listeners may be served at once.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	s.once.Do(func() {
		if s.Log == nil {
			s.Log = slog.New(slog.DiscardHandler)
		}
		if s.Budget == nil {
			s.Budget = core.NewBudget(s.Log)
		}
	})
	if err := stream.CheckKernel(l); err != nil && ctx.Err() == nil {
		_ = l.Close()
		return fmt.Errorf("accept NBD clients: %w", err)
	}
	return core.Acceptor{Protocol: "NBD", Admit: s.Admit, Handle: s.serveClient, Log: s.Log}.Serve(ctx, l)
}

func (s *Server) serveClient(ctx context.Context, client *core.Client) error {
	h := handshake{server: s, conn: client.Socket, session: &session{Client: client}}
	defer func() { _ = h.conn.Close() }() // ends TLS in good order
	client.Info.Process, client.Info.Local = processOf(client.Socket)
	client.Info.Session = h.session
	if err := h.run(ctx); err != nil {
		h.withdraw()
		return err
	}
	stream.Patient(client.Socket)
	stream.KeepResending(client.Socket)
	stream.Widen(client.Socket)
	return transmit(ctx, &h)
}
