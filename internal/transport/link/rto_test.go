package link

import (
	"net"
	"testing"

	"causeway/internal/cluster"
)

func TestAShortRTOMarksBothEndsOfNewConnectionsWhileItLasts(t *testing.T) {
	n := New(Config{Self: cluster.Identity{Name: "s1", Role: cluster.Server}, Network: TCP{}})
	defer n.Close()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // a multipath listener refuses the options
	var listeners [2]net.Listener
	for i := range listeners {
		l, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = l.Close() }()
		n.rto.govern(l)
		listeners[i] = l
	}
	l := listeners[0]
	for i, step := range []func(){func() {}, n.rto.shorten, n.rto.restore} {
		step()
		dialled, err := n.connect(t.Context(), l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range []net.Conn{dialled, accepted} {
			if got := newSocket(c).hasShortRTO(); got != (i == 1) {
				t.Errorf("step %d: the short time-out is %v", i, got)
			}
			abort(c)
		}
	}
}
