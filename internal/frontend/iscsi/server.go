// Package iscsi serves block devices as iSCSI targets (RFC 7143), at error recovery level 0 and with one
// connection to a session. Each export is LUN 0 of a target, whose commands are package scsi's.
package iscsi

import (
	"context"
	"log/slog"
	"net"
	"net/netip"

	"causeway/internal/base/procs"
	"causeway/internal/cluster/chap"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
)

// Server serves a Backend.
type Server struct {
	Backend frontend.Backend
	// CHAP, if set, is demanded of every session, and names its client.
	CHAP *chap.Key
	// Admit, if set, says which addresses may connect. Others are hung up on.
	Admit func(netip.Addr) bool
	// Advertise, if set, returns the portal that discovery names to a client which has connected to a local address.
	Advertise func(local netip.AddrPort) netip.AddrPort
	// Procs, if set, says when to wait for a fuller batch.
	Procs *procs.Governor
	// Budget is shared with the process's other front ends.
	Budget *core.Budget
	Log    *slog.Logger
}

// Serve accepts clients as core.Acceptor does.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	return core.Acceptor{Protocol: "iSCSI", Admit: s.Admit, Handle: s.serveClient, Log: s.Log}.Serve(ctx, l)
}

func (s *Server) serveClient(ctx context.Context, client *core.Client) error {
	l := newLogin(s, client)
	defer l.unstage()
	err := l.run(ctx)
	switch {
	case err != nil && l.export != nil:
		l.export.Withdraw()
		return err
	case err != nil:
		return err
	case l.discovery:
		return l.discover()
	}
	return newSession(l).run(ctx)
}
