package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// oneServer is a router that sends everything to one server.
type oneServer struct {
	nowhere
	peer *link.Peer
}

func (r oneServer) route(*piece) (hop, wire.Code) {
	return hop{peer: r.peer, kind: wire.KindIO}, wire.OK
}

func TestARefusedWriteDoesNotKeepItsServersPortFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		start := func(self cluster.Identity) *link.Node {
			n := link.New(link.Config{Self: self, Network: network.Host(self.Name), Security: simnet.Security{Identity: self}})
			t.Cleanup(n.Close)
			return n
		}
		address := cluster.Address{Identity: cluster.Identity{Name: "s1", Role: cluster.Server}, Addr: "s1:1"}
		gateway, server := start(cluster.Identity{Name: "g1", Role: cluster.Gateway}), start(address.Identity)
		var refused, stored atomic.Int32
		recovers := time.Now().Add(20 * time.Second)
		server.Handle(wire.KindIO, func(r *link.Request) {
			code, count := wire.Busy, &refused
			if time.Now().After(recovers) {
				code, count = wire.OK, &stored
			}
			if len(r.Body.B) > 0 {
				count.Add(1)
			}
			r.Reply(code, wire.Receipt{}.Append(nil), buf.Buf{})
		})
		server.Serve(network.Host("s1").Listen(address.Addr))
		gateway.Learn(address)
		network.Delay("s1", 200*time.Millisecond)

		d := newDispatcher(oneServer{peer: gateway.Peer("s1", link.Main)})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { d.run(ctx) })
		const size = 128 << 10
		outcome, began := make(chan wire.Code, 1), time.Now()
		d.submit(&piece{io: wire.IO{Op: wire.Write, Length: size}, body: buf.Buf{B: make([]byte, size)}, terms: terms{}.lasting(began, time.Minute),
			done: func(code wire.Code, _ []byte, _ buf.Buf) { outcome <- code }})
		if code := <-outcome; code != wire.OK || stored.Load() != 1 || refused.Load() > 2 {
			t.Errorf("the write gave %v; its data was refused %d times, and stored %d times", code, refused.Load(), stored.Load())
		}
	})
}
