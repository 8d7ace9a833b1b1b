// Package frontend is what the block protocols and the gateway have in common.
// A front end, nbd or iscsi, translates its protocol into these requests and
// back. It knows nothing of units or owners, and a Backend nothing of protocols.
package frontend

import (
	"context"
	"crypto/x509"
	"errors"
	"net/netip"

	"causeway/internal/cluster"
)

// Errors that a Backend returns to choose the protocol's error code. The text
// of these, and of any other error, is shown to the client.
var (
	ErrUnknownExport = errors.New("no such export")
	ErrDenied        = errors.New("access denied")
	ErrUnsettled     = errors.New("cannot tell yet who may write")
)

// Redirect is the error with which a Backend sends a Movable client to another server.
type Redirect struct{ To netip.AddrPort }

func (r Redirect) Error() string { return "it is sent to " + r.To.String() }

// Backend names the exports and opens them. The contexts end with the
// handshake, so an Export must not keep one.
type Backend interface {
	List(ClientInfo) []string
	Open(ctx context.Context, name string, client ClientInfo) (Export, error)
}

// ClientInfo says who is asking.
type ClientInfo struct {
	Addr        netip.Addr        // zero unless the client came over IP
	Certificate *x509.Certificate // nil unless TLS verified one
	Local       bool              // the client came over a Unix socket
	Process     Process           // empty unless it is Local
	Session     Session
	// Credential is that of a client which proved it without a certificate.
	Credential cluster.Credential
	// Viewer asks for a read-only export, whatever the client may do.
	Viewer bool
	// KeepsTag means that the client has one tag for life, as a system's iSCSI initiator does.
	KeepsTag bool
	// Cacheless means that the client is part of this process, and keeps nothing past its clean disconnect.
	Cacheless bool
	// Reinstates means that the client takes its handshake for the end of the connections that it has given up.
	Reinstates bool
	// SessionID, unless zero, is the same when the client reconnects, and differs for any other session that it has at the time.
	SessionID uint64
}

// Process names a local process until the host restarts. It is empty if that is not known.
type Process string

// BlockSize is the unit in which devices store. A write of less costs a read too.
const BlockSize = 4096

// Info describes an export. It holds for the life of a connection.
type Info struct {
	// Device is a comparable value that is the same for all connections to one device.
	Device any
	// Serial names the device among those of all clusters, at every gateway and for good.
	Serial   uint64
	Size     int64
	ReadOnly bool
	// MultiConn lets the client spread its requests over several connections.
	MultiConn bool
	// Stretch, if set, is the most that the export zeroes in one step, in whole blocks. Each step takes a request's memory.
	Stretch int64
	// Turns, if set, is how many stretches are woven together, in runs of a MiB or more. A zeroing takes a step in each that it meets.
	Turns int64
}

// Holds reports whether a range lies within the export.
func (i *Info) Holds(offset, length uint64) bool {
	return offset <= uint64(i.Size) && length <= uint64(i.Size)-offset
}

// Export is one connection's use of a device. A write must be durable, and
// visible to every other connection, before it is finished: that is what lets
// a front end answer flushes itself and ignore FUA.
type Export interface {
	Limits
	Info() Info
	// CurrentSize returns the device's size, as far as that is known. Requests may reach that far. It is never less than Info's.
	CurrentSize() int64
	// Submit starts a request. It is called from one goroutine, in arrival
	// order, and must not block. Every request must be finished in the end,
	// even after Close: until then its memory counts against the front end.
	Submit(*Request)
	// Reach tells, once, whether a range answered before a request for it would have failed for want of a
	// route. It changes nothing, and needs next to no memory. It is called as Submit is, and must not block.
	Reach(offset, length int64) <-chan bool
	// Parting may be called if a clean disconnect is known to follow requests that have yet to be submitted. It says
	// whether any of those is a write. If so, it is called again once none is.
	Parting(writesAhead bool)
	// MayWrite reports whether the writes that have arrived may be submitted. They may not while
	// a connection that their client has closed may have earlier ones unread.
	MayWrite() bool
	// Close is called once, as soon as the client is known to have left, and
	// after the last Submit. Requests may still be unfinished, and replies are sent while it blocks.
	// The socket is closed only after it. orderly means that the client disconnected cleanly.
	// If it did not, its unfinished writes are given up.
	Close(orderly bool)
	// Withdraw is called in place of Close if the client's handshake did not end with this export.
	Withdraw()
}
