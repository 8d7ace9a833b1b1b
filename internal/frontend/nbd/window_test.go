package nbd_test

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

// showing is a listener that shows its tests the server's end of each connection.
type showing struct {
	net.Listener
	accepted chan net.Conn
}

func (l showing) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

func control(t *testing.T, conn net.Conn, f func(fd int) error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { must(t, f(int(fd))) }))
}

// Bytes that wait for a window start TCP's window probes. Those end the connection after a fixed number, and stop its keepalives.
func TestAClientThatSleepsWithRepliesUnreadIsKeptAndIsSilent(t *testing.T) {
	t.Parallel()
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), "tcp", "127.0.0.1:0")
	must(t, err)
	w, accepted := watch(&nbdtest.Disk{Size: nbd.MaxPayload}), make(chan net.Conn, 1)
	serve(t, &nbd.Server{Backend: w}, showing{l, accepted})
	socket, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	conn := &deaf{Conn: socket}
	c, err := nbdclient.Connect(t.Context(), conn, "a", nbdclient.Options{})
	must(t, err)
	defer c.Close()
	must(t, c.Do(&nbdclient.Request{Command: proto.CmdFlush}))
	session, read := (<-w.opened).Session, make(chan error, 1)

	conn.stopped.Lock()
	go func() { read <- c.Read(make([]byte, nbd.MaxPayload), 0) }()
	for began := time.Now(); session.Probe(t.Context(), true) != frontend.Stalled && time.Since(began) < time.Minute; {
		time.Sleep(100 * time.Millisecond)
	}
	control(t, <-accepted, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Notsent_bytes > 0 {
			t.Errorf("%d bytes wait for the client's window", info.Notsent_bytes)
		}
		return err
	})
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	control(t, socket, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	time.Sleep(500 * time.Millisecond) // for an acknowledgement that was delayed
	expectLife(t, session, true, frontend.Silent)
	control(t, socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	conn.stopped.Unlock()
	must(t, <-read)
}
