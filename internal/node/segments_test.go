package node

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

func withDescriptor(t *testing.T, conn net.Conn, use func(fd int) error) {
	t.Helper()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = socket.Control(func(fd uintptr) { err = use(int(fd)) })
	}
	if err != nil {
		t.Fatal(err)
	}
}

func connectAClient(t *testing.T) (client, server net.Conn) {
	l, err := new(process).listenForClients("nbd.listen", "127.0.0.1:0", func(string) error { return nil })
	if err == nil {
		client, err = net.Dial("tcp", l.Addr().String())
	}
	if err == nil {
		server, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(l.Close(), client.Close(), server.Close()) })
	return client, server
}

func TestAClientsSegmentsHoldOneBlockBothWays(t *testing.T) {
	client, server := connectAClient(t)
	for _, end := range []net.Conn{client, server} {
		withDescriptor(t, end, func(fd int) error {
			size, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
			if size < 4096+100 || size > 4096+128 {
				t.Errorf("segments have %d bytes", size)
			}
			return err
		})
	}
}

func TestAClientThatLosesPacketsShowsAsBackedOff(t *testing.T) {
	deaf, toDeaf := connectAClient(t)
	_, toSound := connectAClient(t)
	registry := prometheus.NewRegistry()
	registry.MustRegister(backoffCollector(func() []net.Conn { return []net.Conn{toDeaf, toSound} }))
	read := func() (most, clients float64) {
		byName, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		return byName[0].Metric[0].Gauge.GetValue(), byName[1].Metric[0].Gauge.GetValue()
	}
	if most, clients := read(); most != 0 || clients != 0 {
		t.Fatalf("with no loss, %v clients have backed off, up to %v times", clients, most)
	}
	withDescriptor(t, deaf, func(fd int) error {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if _, err := toDeaf.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		if most, clients := read(); most >= 2 && clients == 1 {
			return
		}
	}
	t.Error("no back-off was shown")
}
