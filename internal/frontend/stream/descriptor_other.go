//go:build !linux

package stream

import (
	"math"
	"net"
	"time"
)

// Other systems serve only iSCSI on loopback, and read and write through package net.

type vector struct{}

func (*Reader) useDescriptor()    {}
func (*Writer) useDescriptor()    {}
func (*Reader) queued([]byte) int { return 0 }

// Room leaves the peer's window to TCP.
func Room(net.Conn) (bytes int, ample bool) { return math.MaxInt, true }

// Backoff is zero, since loopback loses nothing.
func Backoff(net.Conn) int { return 0 }

// HeardWithin is true until the peer closes: on loopback, its TCP is this host's.
func HeardWithin(conn net.Conn, _ time.Duration) bool { return !Ended(conn) }
