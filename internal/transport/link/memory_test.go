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

func TestOneBudgetBoundsAllGatewaysAndStopsNobodyElse(t *testing.T) {
	simulate(t, 21, 1, func(t *testing.T, f *fleet) {
		const memory, each, size = 128 << 20, 32, 1 << 20
		self := cluster.Address{Identity: cluster.Identity{Name: "s9", Role: cluster.Server}, Rack: "r9", Addr: "s9:1"}
		n := link.New(link.Config{Self: self.Identity, Network: f.Host(self.Name), Security: simnet.Security{Identity: self.Identity}, Memory: memory})
		t.Cleanup(n.Close)
		n.Learn(f.addresses...)
		busy, quiet := f.gateways[1:], f.gateways[0]
		held := make(chan *link.Request, len(busy)*each)
		n.Handle(wire.KindIO, func(r *link.Request) {
			if len(r.Header) > 0 {
				echo(r)
				return
			}
			r.Expect(size)
			held <- r
		})
		n.Handle(wire.KindApply, echo)
		n.Serve(f.Host(self.Name).Listen(self.Addr))
		for _, other := range f.nodes {
			other.Learn(self)
		}

		var answered atomic.Int32
		count := func(wire.Code, []byte, buf.Buf) { answered.Add(1) }
		for _, g := range busy {
			for range each {
				f.peer(g, self.Name).Call(wire.KindIO, nil, buf.Buf{}, count)
			}
		}
		time.Sleep(5 * time.Second)
		if len(held) < len(busy) || len(held)*size > memory/2 {
			t.Fatalf("%d requests are held", len(held))
		}
		for _, g := range busy {
			if silent := f.peer(g, self.Name).Silent(); silent != 0 {
				t.Errorf("%s has heard nothing for %v", g, silent)
			}
		}

		for range each {
			f.peer(quiet, self.Name).Call(wire.KindIO, []byte("small"), buf.Buf{}, count)
			f.peer("s1", self.Name).Call(wire.KindApply, nil, buf.Buf{B: make([]byte, size)}, count)
		}
		time.Sleep(time.Second)
		if answered.Load() != 2*each {
			t.Fatalf("%d of a quiet gateway's and a partner's %d calls were answered", answered.Load(), 2*each)
		}

		for range cap(held) {
			(<-held).Reply(wire.OK, nil, buf.Buf{})
		}
		time.Sleep(10 * ms)
		if int(answered.Load()) != 2*each+cap(held) {
			t.Fatalf("%d calls were answered", answered.Load())
		}
	})
}

func TestADetourLeavesARelayThatIsHeldBack(t *testing.T) {
	simulate(t, 3, 1, func(t *testing.T, f *fleet) {
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
			if r.From.Name == "g2" {
				r.Expect(1 << 30) // which stops that connection's reader for good
				return
			}
			echo(r)
		})
		f.linkUp()
		f.cut("g1", "s1")
		f.cut("g1", "g3") // so that the detour begins at g2
		tr := drive(t, f.peer("g1", "s1"), 10*ms, 512)
		time.Sleep(time.Second)
		f.Heal("g1", "g3")
		f.Heal("g3", "g1")
		time.Sleep(15 * time.Second)
		before := f.nodes["g1"].Stats().Detours
		f.peer("g2", "s1").Call(wire.KindIO, nil, buf.Buf{}, nil)
		time.Sleep(5 * time.Second)
		tr.finish(100 * ms)
		if moves := f.nodes["g1"].Stats().Detours - before; moves != 1 {
			t.Errorf("the calls changed their route %d times", moves)
		}
	})
}
