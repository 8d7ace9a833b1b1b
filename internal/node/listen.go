package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"causeway/internal/node/host"
)

// listen opens the socket that a setting asks for, until the process ends.
func (p *process) listen(key, address string) (net.Listener, error) {
	l, err := host.ListenTCP(address)
	if err != nil {
		return nil, p.settings.Blame(key, err)
	}
	p.listeners = append(p.listeners, l)
	return l, nil
}

func closeListeners(listeners []net.Listener) {
	for _, l := range listeners {
		_ = l.Close() // its server may have closed it already
	}
}

// checkSource catches now what would otherwise fail every dial.
func (p *process) checkSource() error {
	if !p.settings.SourceIP.IsValid() {
		return nil
	}
	l, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.settings.SourceIP, 0)))
	if err != nil {
		return p.settings.Blame("source", fmt.Errorf("%s is not an address of this machine: give one that is, or remove the setting", p.settings.SourceIP))
	}
	return l.Close()
}

// The most connections of each kind, new, active or idle, that an HTTP port keeps.
const (
	maxHealthConns = 64
	maxAdminConns  = 1024
)

// serveHTTP serves until ctx ends. track sees each change of a connection's state, and bounds their number: see connlimit.HTTP.
func (p *process) serveHTTP(ctx context.Context, l net.Listener, track func(net.Conn, http.ConnState), handler http.Handler) {
	s := &http.Server{
		Handler:           logPanics(p.log, handler),
		ConnState:         track,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(p.log.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = s.Close() })
	p.tasks.Go(func() error {
		if err := s.Serve(l); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}
