package link_test

import (
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestManyGatewaysKeepToAServersMemory(t *testing.T) {
	const size = 1 << 20
	t.Run("reads", func(t *testing.T) { overloadMemory(t, 0, size) })
	t.Run("writes", func(t *testing.T) { overloadMemory(t, size, 0) })
}

func overloadMemory(t *testing.T, sent, asked int) {
	const gateways, each, memory = 80, 4, 64 << 20
	simulate(t, gateways+1, 1, func(t *testing.T, f *fleet) {
		self := cluster.Address{Identity: cluster.Identity{Name: "s9", Role: cluster.Server}, Rack: "r9", Addr: "s9:1"}
		n := link.New(link.Config{Self: self.Identity, Network: f.Host(self.Name), Security: simnet.Security{Identity: self.Identity}, Memory: memory})
		t.Cleanup(n.Close)
		n.Learn(f.addresses...)
		large := make(chan *link.Request, gateways*each)
		n.SizeReplies(wire.KindIO, func([]byte) int { return asked })
		n.Handle(wire.KindIO, func(r *link.Request) { large <- r })
		n.Handle(wire.KindVouch, echo)
		n.Serve(f.Host(self.Name).Listen(self.Addr))
		busy, quiet, body := f.gateways[1:], f.gateways[0], buf.Buf{B: make([]byte, sent)}
		for _, g := range busy {
			f.nodes[g].Learn(self)
			for range each {
				f.peer(g, self.Name).Call(wire.KindIO, nil, body, func(wire.Code, []byte, buf.Buf) {})
			}
		}
		time.Sleep(2 * time.Second)
		if held := len(large) * (sent + asked); held == 0 || held > memory/2 {
			t.Errorf("calls hold %d MiB of a server's %d", held>>20, memory>>20)
		}
		for _, g := range busy {
			if silent := f.peer(g, self.Name).Silent(); silent != 0 {
				t.Errorf("%s has heard nothing for %v", g, silent)
			}
		}

		var answered atomic.Bool
		f.nodes[quiet].Learn(self)
		f.peer(quiet, self.Name).Call(wire.KindVouch, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) { answered.Store(true) })
		time.Sleep(100 * ms)
		if !answered.Load() {
			t.Error("a quiet gateway's small call waits")
		}
		for range cap(large) {
			(<-large).Reply(wire.OK, nil, buf.Buf{})
		}
	})
}
