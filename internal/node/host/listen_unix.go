//go:build unix

package host

import (
	"fmt"
	"net"
	"os"
	"syscall"
)

const errInUse, errNotLocal = syscall.EADDRINUSE, syscall.EADDRNOTAVAIL

func inherit(fd int, address string) (net.Listener, error) {
	if listening, err := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ACCEPTCONN); err != nil || listening == 0 {
		return nil, fmt.Errorf("this process inherited no listening socket as %s: start a lab's node with `causeway lab start`, or give a host and port", address)
	}
	file := os.NewFile(uintptr(fd), address)
	defer func() { _ = file.Close() }()
	return net.FileListener(file)
}
