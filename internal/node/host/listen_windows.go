package host

import (
	"fmt"
	"net"

	"golang.org/x/sys/windows"
)

const errInUse, errNotLocal = windows.WSAEADDRINUSE, windows.WSAEADDRNOTAVAIL

func inherit(_ int, address string) (net.Listener, error) {
	return nil, fmt.Errorf("cannot listen on %s: give a host and port", address)
}
