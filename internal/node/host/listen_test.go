package host

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// This can fail only where the sysctl net.mptcp.enabled is 1, as it is by default.
func TestListenersArePlainTCP(t *testing.T) {
	l, err := ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	file, err := l.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if protocol, err := unix.GetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol != unix.IPPROTO_TCP {
		t.Errorf("the listener's protocol is %d (%v)", protocol, err)
	}
}
