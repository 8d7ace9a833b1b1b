package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"syscall"
	"time"

	"causeway/internal/base/connlimit"
	"causeway/internal/base/rawio"
	"causeway/internal/cluster/config"
)

// portWait is how long a port that is in use is waited for. On a busy machine a killed server's port closer can outlast it.
const portWait = 2 * time.Second

// listen opens the socket that a setting asks for, until the process ends.
func (p *process) listen(key, address string) (net.Listener, error) {
	l, err := listenTCP(address)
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

func listenTCP(address string) (net.Listener, error) {
	l, err := openListener(address)
	if tcp, ok := l.(*net.TCPListener); ok {
		raw, _ := tcp.SyscallConn() // fails only for a nil listener
		rawio.UseReno(raw)
	}
	return l, err
}

func openListener(address string) (net.Listener, error) {
	if fd, ok := config.Descriptor(address); ok {
		if listening, err := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ACCEPTCONN); err != nil || listening == 0 {
			return nil, fmt.Errorf("this process inherited no listening socket as %s: start a lab's node with `causeway lab start`, or give a host and port", address)
		}
		file := os.NewFile(uintptr(fd), address)
		defer func() { _ = file.Close() }()
		return net.FileListener(file)
	}
	// Go's default is Multipath TCP, whose listener refuses the options that links
	// set, and whose counts of acknowledged bytes are those of one path only.
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	l, err := plain.Listen(context.Background(), "tcp", address)
	for began := time.Now(); errors.Is(err, syscall.EADDRINUSE) && time.Since(began) < portWait; {
		time.Sleep(portWait / 100)
		l, err = plain.Listen(context.Background(), "tcp", address)
	}
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%s is already in use: stop what listens there, or choose another port", address)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("%s is not an address of this machine: give one that is", address)
	}
	return l, err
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

// serveHTTP serves until ctx ends.
func (p *process) serveHTTP(ctx context.Context, l net.Listener, maxConns int, handler http.Handler) {
	s := &http.Server{
		Handler:           logPanics(p.log, handler),
		ConnState:         connlimit.HTTP(maxConns),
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
