package link_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// counting counts the connections that it has accepted, and that are still open.
type counting struct {
	net.Listener
	open atomic.Int64
}

type counted struct {
	net.Conn
	closed func()
}

func (l *counting) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	return counted{c, sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

func (c counted) Close() error {
	c.closed()
	return c.Conn.Close()
}

func TestOneCredentialHoldsOnlySoManyLinks(t *testing.T) {
	const most = 4096
	simulate(t, 0, 0, func(t *testing.T, f *fleet) {
		g1 := cluster.Address{Identity: cluster.Identity{Name: "g1", Role: cluster.Gateway}, Addr: "g1:1"}
		gateway, port := f.outsider(g1.Identity), &counting{Listener: f.Host("g1").Listen(g1.Addr)}
		gateway.Handle(wire.KindAttach, echo)
		gateway.Serve(port)
		host := f.Host("w1")
		for range most/200 + 1 { // quickly, since a workstation soon hangs up an idle link
			var dialling sync.WaitGroup
			for range 200 {
				id := cluster.Identity{Name: "w1", Role: cluster.Client}
				n := link.New(link.Config{Self: id, Network: host, Security: simnet.Security{Identity: id}})
				t.Cleanup(n.Close)
				n.Learn(g1)
				dialling.Go(func() { must(link.Ask[int, int](t.Context(), n.Peer("g1", link.Main), wire.KindAttach, 1)) })
			}
			dialling.Wait()
		}
		time.Sleep(10 * ms)
		if open := port.open.Load(); open > most {
			t.Errorf("one credential holds %d links", open)
		}
	})
}
