package link_test

import (
	"bytes"
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// dropHuge has a socket, or a listener's sockets, drop the packets of over 20,000 bytes that arrive.
func dropHuge(socket syscall.Conn) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 20_000, Jf: 1},
		{Code: unix.BPF_RET},
		{Code: unix.BPF_RET, K: 1 << 30},
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	must(0, must(socket.SyscallConn()).Control(func(fd uintptr) {
		must(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
	}))
}

type withoutHugePackets struct{}

func (withoutHugePackets) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := link.TCP{}.Dial(ctx, addr)
	if err == nil {
		dropHuge(c.(*net.TCPConn))
	}
	return c, err
}

func TestCallsCrossALinkThatDropsOnlyHugePackets(t *testing.T) {
	t.Parallel()
	ca, id := must(pki.NewCA()), cluster.Identity{Name: "s1", Role: cluster.Server}
	server := link.New(link.Config{Self: id, Network: withoutHugePackets{}, Security: link.TLS(must(ca.Issue(id)))})
	defer server.Close()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // which takes no filter
	l := must(plain.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	dropHuge(l.(*net.TCPListener))
	server.Handle(wire.KindIO, echo)
	server.Serve(l)
	gateway, _ := onLoopback(t, ca, "g1", cluster.Gateway, withoutHugePackets{})
	gateway.Learn(cluster.Address{Identity: id, Addr: l.Addr().String()})

	for i := range 20 {
		body := bytes.Repeat([]byte{byte(i), 1, 2}, link.MaxBody/3)
		intact := make(chan bool, 1)
		gateway.Peer("s1", link.Main).Call(wire.KindIO, nil, buf.Buf{B: body}, func(code wire.Code, _ []byte, b buf.Buf) {
			intact <- code == wire.OK && bytes.Equal(b.B, body)
		})
		select {
		case ok := <-intact:
			if !ok {
				t.Fatalf("call %d came back changed", i)
			}
		case <-time.After(time.Minute):
			t.Fatalf("call %d had no answer", i)
		}
	}
}
