package lab

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoOtherLabTakesAStoppedNodesPort(t *testing.T) {
	p, err := bindNext(0)
	check(t, err)
	defer func() { check(t, p.file.Close()) }()

	// The node hangs up on a client first, so that connection outlasts it.
	client, err := net.Dial("tcp", hostAddress(p.number))
	check(t, err)
	served, _, err := unix.Accept4(int(p.file.Fd()), unix.SOCK_CLOEXEC)
	check(t, err)
	check(t, errors.Join(unix.Close(served), client.Close()))
	p.refuse()

	rival, err := tryBind(p.number, true)
	if !errors.Is(err, unix.EADDRINUSE) {
		t.Fatalf("a lab that once had the port got %v, %v", rival, err)
	}
	check(t, p.listen())
}
