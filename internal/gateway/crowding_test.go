package gateway

import (
	"context"
	"slices"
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

func TestPiecesStayWithAGatewayThatIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces = 4
		network := simnet.New(1)
		start := func(name string, role cluster.Role) *link.Node {
			self := cluster.Identity{Name: name, Role: role}
			n := link.New(link.Config{Self: self, Network: network.Host(name), Security: simnet.Security{Identity: self}})
			t.Cleanup(n.Close)
			return n
		}
		workstation := start("w1", cluster.Client)
		var served atomic.Int32
		for name, handler := range map[string]func(*link.Request){
			"g1": func(r *link.Request) { r.Expect(1 << 30) },
			"g2": func(r *link.Request) { r.Reply(wire.OK, nil, buf.Buf{}) },
		} {
			n := start(name, cluster.Gateway)
			n.Handle(wire.KindForward, handler)
			n.Serve(network.Host(name).Listen(name + ":1"))
			workstation.Learn(cluster.Address{Identity: cluster.Identity{Name: name, Role: cluster.Gateway}, Addr: name + ":1"})
		}
		h := &handover{link: workstation}
		h.offer([]string{"g1", "g2"})
		d := newDispatcher(h)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { d.run(ctx) })
		for unit := range pieces {
			d.submit(readOf(unit, func(wire.Code, []byte, buf.Buf) { served.Add(1) }))
		}

		time.Sleep(2 * time.Second)
		network.Cut("g1", "w1")
		for full := workstation.Peer("g1", link.Main); full.Silent() < 500*time.Millisecond && served.Load() == 0; {
			time.Sleep(reviewEvery)
		}
		if n := served.Load(); n > 0 {
			t.Errorf("%d pieces left a full gateway that was late by half a second", n)
		}
		time.Sleep(time.Second)
		if n := served.Load(); n != pieces {
			t.Errorf("only %d pieces left a gateway that stayed silent", n)
		}
	})
}

// So it is when both have narrow ports, and the pieces that come to one make it late.
func TestAPieceStopsGoingBetweenGatewaysThatAreLateByTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		start := func(name string, role cluster.Role) *link.Node {
			self := cluster.Identity{Name: name, Role: role}
			n := link.New(link.Config{Self: self, Network: network.Host(name), Security: simnet.Security{Identity: self}})
			t.Cleanup(n.Close)
			return n
		}
		workstation, gateways := start("w1", cluster.Client), []string{"g1", "g2"}
		arrivals := make(chan string, 100)
		for _, name := range gateways {
			n := start(name, cluster.Gateway)
			handle := func(*link.Request) { arrivals <- name }
			n.Handle(wire.KindForward, handle)
			n.Handle(wire.KindInsist, handle)
			n.Serve(network.Host(name).Listen(name + ":1"))
			workstation.Learn(cluster.Address{Identity: cluster.Identity{Name: name, Role: cluster.Gateway}, Addr: name + ":1"})
		}
		h := &handover{link: workstation}
		h.offer(gateways)
		d := newDispatcher(h)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { d.run(ctx) })
		d.submit(readOf(0, func(wire.Code, []byte, buf.Buf) {}))
		time.Sleep(time.Second)

		for turn := range 12 {
			late := gateways[turn%2]
			network.Cut(late, "w1")
			time.Sleep(800 * time.Millisecond)
			network.Heal(late, "w1")
			time.Sleep(50 * time.Millisecond)
		}
		var way []string
		for len(arrivals) > 0 {
			way = slices.Compact(append(way, <-arrivals))
		}
		if len(way) < 2 || len(way) > 4 {
			t.Errorf("the piece went to %v", way)
		}
	})
}
