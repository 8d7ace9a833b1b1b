// Package nbd serves block devices over the NBD protocol: the fixed newstyle
// handshake with STARTTLS, and a pipelined transmission phase with simple and
// structured replies. What the devices hold is left to a frontend.Backend.
package nbd

import (
	"fmt"

	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
)

// MaxPayload is the longest read or write that a client may send.
const MaxPayload = core.MaxPayload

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

var errnos = [...]Errno{
	frontend.OK: OK, frontend.Denied: EPERM, frontend.NoSpace: ENOSPC,
	frontend.IOError: EIO, frontend.Unavailable: EIO, frontend.Unsent: EIO,
}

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
