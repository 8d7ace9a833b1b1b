// Package nbd serves block devices over the NBD protocol: the fixed newstyle
// handshake with STARTTLS, and a pipelined transmission phase with simple and
// structured replies. What the devices hold is left to a Backend.
package nbd

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
)

// MaxPayload is the longest read or write that a client may send.
const MaxPayload = 32 << 20

// Errors that a Backend returns to choose the protocol's error code. The text
// of these, and of any other error, is shown to the client.
var (
	ErrUnknownExport = errors.New("no such export")
	ErrDenied        = errors.New("access denied")
	// ErrUnsettled also ends the session, so that a client which reconnects by itself tries again.
	ErrUnsettled = errors.New("cannot tell yet who may write")
)

// Backend names the exports and opens them. The contexts end with the
// handshake, so an Export must not keep one.
type Backend interface {
	List(ClientInfo) []string
	Info(ctx context.Context, name string, client ClientInfo) (Info, error)
	Open(ctx context.Context, name string, client ClientInfo) (Export, error)
}

// ClientInfo says who is asking.
type ClientInfo struct {
	Addr        netip.Addr        // zero unless the client came over IP
	Certificate *x509.Certificate // nil unless TLS verified one
	Process     Process           // empty unless the client came over a Unix socket
	Session     *Session
}

// Info describes an export. It holds for the life of a connection.
type Info struct {
	Size     int64
	ReadOnly bool
	// MultiConn lets the client spread its requests over several connections.
	MultiConn bool
}

// Export is one connection's use of a device. A write must be durable, and
// visible to every other connection, before it is finished: that is what lets
// the server answer flushes itself and ignore FUA.
type Export interface {
	Info() Info
	// Submit starts a request. It is called from one goroutine, in arrival
	// order, and must not block. Every request must be finished in the end,
	// even after Close: until then its memory counts against the server.
	Submit(*Request)
	// Close is called once, as soon as the client is known to have left, and
	// after the last Submit. Requests may still be unfinished, and replies are sent while it blocks.
	// The socket is closed only after it. orderly means that the client said goodbye.
	Close(orderly bool)
}

// Op is what a Request asks for.
type Op uint8

// The operations. OpZero stands for both trim and write-zeroes, so a trimmed
// range reads as zeros.
const (
	OpRead Op = iota
	OpWrite
	OpZero
	OpStatus
)

// Extent is a run of bytes that are all allocated, or all a hole that reads as zeros.
type Extent struct {
	Length int64
	Hole   bool
}

// Errno is the protocol's result of a request.
type Errno uint32

// The results that this server gives.
const (
	OK      Errno = 0
	EPERM   Errno = 1
	EIO     Errno = 5
	EINVAL  Errno = 22
	ENOSPC  Errno = 28
	ENOTSUP Errno = 95
)

func (e Errno) Error() string {
	switch e {
	case OK:
		return "success"
	case EPERM:
		return "operation not permitted"
	case EIO:
		return "input/output error"
	case EINVAL:
		return "invalid argument"
	case ENOSPC:
		return "no space left on device"
	case ENOTSUP:
		return "operation not supported"
	}
	return fmt.Sprintf("NBD error %d", uint32(e))
}
