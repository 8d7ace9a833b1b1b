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

// A queue has just formed before the server, and nothing has come through it yet. Meanwhile the sender keeps coming back with its write.
func TestAPieceThatComesAgainLeavesNoCopyInANewQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, turns = 128 << 10, 5
		network := simnet.New(1)
		start := func(name string, role cluster.Role) (*link.Node, cluster.Address) {
			self := cluster.Address{Identity: cluster.Identity{Name: name, Role: role}, Addr: name + ":1"}
			n := link.New(link.Config{Self: self.Identity, Network: network.Host(name), Security: simnet.Security{Identity: self.Identity}})
			t.Cleanup(n.Close)
			n.Serve(network.Host(name).Listen(self.Addr))
			return n, self
		}
		workstation, _ := start("w1", cluster.Client)
		gateway, gatewayAt := start("g1", cluster.Gateway)
		server, serverAt := start("s1", cluster.Server)
		workstation.Learn(gatewayAt)
		gateway.Learn(serverAt)

		var copies atomic.Int32
		server.Handle(wire.KindIO, func(r *link.Request) {
			if len(r.Body.B) > 0 {
				copies.Add(1)
			}
			r.Reply(wire.OK, wire.Receipt{}.Append(nil), buf.Buf{})
		})
		d := newDispatcher(oneServer{peer: gateway.Peer("s1", link.Main)})
		gateway.Handle(wire.KindForward, func(r *link.Request) {
			d.submit(&piece{io: wire.IO{Op: wire.Write, Length: size}, body: r.Body, request: r, source: forwarder, wishes: wishes{again: len(r.Header) > 0},
				terms: terms{}.lasting(time.Now(), time.Minute), done: func(code wire.Code, _ []byte, _ buf.Buf) { r.Reply(code, nil, buf.Buf{}) }})
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { d.run(ctx) })
		answers := make(chan wire.Code, turns+1)
		send := func(again string) {
			workstation.Peer("g1", link.Main).Call(wire.KindForward, []byte(again), buf.Buf{B: make([]byte, size)}, func(code wire.Code, _ []byte, _ buf.Buf) { answers <- code })
		}

		send("again")
		if code := <-answers; code != wire.OK || copies.Swap(0) != 1 {
			t.Fatalf("with a prompt server the write gave %v, or its data did not arrive once", code)
		}
		network.Delay("s1", 500*time.Millisecond)
		send("")
		for range turns {
			time.Sleep(50 * time.Millisecond)
			send("again")
		}
		got := map[wire.Code]int{}
		for range turns + 1 {
			got[<-answers]++
		}
		if got[wire.OK] != 1 || got[wire.Stale] != turns || copies.Load() != 1 {
			t.Errorf("the server got %d copies of the data, and the sender heard %v", copies.Load(), got)
		}
	})
}

// It has waited its turn for longer than its deadline, and has then gone round a slow primary.
func TestAReadAtASecondaryIsNotOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self := cluster.Identity{Name: "g1", Role: cluster.Gateway}
		gateway := link.New(link.Config{Self: self, Network: simnet.New(1).Host("g1"), Security: simnet.Security{Identity: self}})
		defer gateway.Close()
		ds := deadlines{stallAfter: time.Second}
		p := newPiece(wire.IO{Op: wire.Read}, terms{}.lasting(time.Now().Add(-time.Minute), 15*time.Second))
		p.flow, p.hedging = new(flow), hedging{diverted: true, call: &hedgeCall{peer: gateway.Peer("s2", link.Main)}}
		if ds.overdue(p, time.Now()) {
			t.Error("it fails, though a copy has just been given it")
		}
		if p.hedging.call = nil; !ds.overdue(p, time.Now()) {
			t.Error("it goes on, though nobody has it")
		}
	})
}
