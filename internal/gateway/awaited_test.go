package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// The server's disk does one thing at a time, and takes long to give up on the sector at offset 0.
func TestReadsOfASlowBadSectorTakeTurnsAndFailOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, struggle, deadline = 48, 100 * time.Millisecond, 15 * time.Second
		network := simnet.New(1)
		start := func(self cluster.Identity) *link.Node {
			n := link.New(link.Config{Self: self, Network: network.Host(self.Name), Security: simnet.Security{Identity: self}})
			t.Cleanup(n.Close)
			return n
		}
		address := cluster.Address{Identity: cluster.Identity{Name: "s1", Role: cluster.Server}, Addr: "s1:1"}
		gateway, server := start(cluster.Identity{Name: "g1", Role: cluster.Gateway}), start(address.Identity)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		disk := make(chan *link.Request, 4*reads)
		server.Handle(wire.KindIO, func(r *link.Request) { disk <- r })
		running.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case r := <-disk:
					var io wire.IO
					if io.Parse(r.Header) == wire.OK && io.Offset > 0 {
						r.Reply(wire.OK, wire.Receipt{}.Append(nil), buf.Buf{})
						continue
					}
					time.Sleep(struggle)
					r.Reply(wire.Busy, []byte(wire.AwaitsCopy), buf.Buf{})
				}
			}
		})
		server.Serve(network.Host("s1").Listen(address.Addr))
		gateway.Learn(address)
		d := newDispatcher(oneServer{peer: gateway.Peer("s1", link.Main)})
		running.Go(func() { d.run(ctx) })
		read := func(offset int64, outcome chan wire.Code) {
			d.submit(&piece{io: wire.IO{Op: wire.Read, Offset: offset, Length: cluster.ChunkSize}, terms: terms{}.lasting(time.Now(), deadline),
				done: func(code wire.Code, _ []byte, _ buf.Buf) { outcome <- code }})
		}

		began, bad, sound := time.Now(), make(chan wire.Code, reads), make(chan wire.Code, 1)
		for range reads {
			read(0, bad)
		}
		time.Sleep(deadline * 2 / 3)
		asked := time.Now()
		read(cluster.ChunkSize, sound)
		if code := <-sound; code != wire.OK || time.Since(asked) > 2*struggle {
			t.Errorf("a sound read gave %v after %v", code, time.Since(asked))
		}
		for range reads {
			if code := <-bad; code != wire.TimedOut {
				t.Errorf("a read of the bad sector gave %v", code)
			}
		}
		if took := time.Since(began); took < deadline || took > deadline+time.Second {
			t.Errorf("the last error came after %v", took)
		}
	})
}
