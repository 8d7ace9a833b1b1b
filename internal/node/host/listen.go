// Package host has what every serving process needs of its machine: a log, ports, their users,
// and its credential's renewals. Unlike package node, it also builds for Windows and macOS.
package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"causeway/internal/base/rawio"
	"causeway/internal/cluster/config"
)

// portWait is how long a port that is in use is waited for. On a busy machine a killed server's port closer can outlast it.
const portWait = 2 * time.Second

// ErrInUse means that another socket has a port.
var ErrInUse = errors.New("already in use")

// ListenTCP opens a port, or takes over one that this process has inherited.
func ListenTCP(address string) (net.Listener, error) {
	l, err := openListener(address, portWait)
	if tcp, ok := l.(*net.TCPListener); ok {
		raw, _ := tcp.SyscallConn() // fails only for a nil listener
		rawio.UseReno(raw)
	}
	return l, err
}

// TryTCP returns why ListenTCP could not open a port just now, if anything. It leaves an inherited one alone.
func TryTCP(address string) error {
	if _, inherited := config.Descriptor(address); inherited {
		return nil
	}
	l, err := openListener(address, 0)
	if err != nil {
		return err
	}
	return l.Close()
}

func openListener(address string, wait time.Duration) (net.Listener, error) {
	if fd, ok := config.Descriptor(address); ok {
		return inherit(fd, address)
	}
	// Go's default is Multipath TCP, whose listener refuses the options that links
	// set, and whose counts of acknowledged bytes are those of one path only.
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	l, err := plain.Listen(context.Background(), "tcp", address)
	for began := time.Now(); errors.Is(err, errInUse) && time.Since(began) < wait; {
		time.Sleep(portWait / 100)
		l, err = plain.Listen(context.Background(), "tcp", address)
	}
	switch {
	case errors.Is(err, errInUse):
		return nil, fmt.Errorf("%s is %w: stop what listens there, or choose another port", address, ErrInUse)
	case errors.Is(err, errNotLocal):
		return nil, fmt.Errorf("%s is not an address of this machine: give one that is", address)
	}
	return l, err
}
