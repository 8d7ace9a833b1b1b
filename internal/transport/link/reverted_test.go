package link_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// count has a node answer a kind of call, and counts them.
func count(n *link.Node, kind wire.Kind) *atomic.Int32 {
	calls := new(atomic.Int32)
	n.Handle(kind, func(r *link.Request) {
		calls.Add(1)
		echo(r)
	})
	return calls
}

func wantReverted(t *testing.T, n *link.Node, calls *atomic.Int32) {
	t.Helper()
	select {
	case <-n.Reverted():
	case <-time.After(10 * time.Second):
		t.Error("it goes on")
	}
	if calls.Load() != 0 {
		t.Errorf("%d calls were served", calls.Load())
	}
}

// forget has a fork of a node make a call from elsewhere. The node's own connections notice nothing.
func (f *fleet) forget(n *link.Node, to string, lane link.Lane, kind wire.Kind) {
	fork := n.Fork(f.Host("fork"))
	defer fork.Close()
	f.mustCall(fork.Peer(to, lane), kind)
}

func (f *fleet) mustCall(p *link.Peer, kind wire.Kind) {
	f.t.Helper()
	if code := call(p, kind, nil, buf.Buf{}); code != wire.OK {
		f.t.Fatal(code)
	}
}

func TestAProcessThatWasPutBackServesNoCallOnAnOldConnection(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		g, s := f.nodes["g1"], f.nodes["s1"]
		count(g, wire.KindSeen)
		f.mustCall(f.peer("g1", "s1"), wire.KindIO)
		f.forget(s, "g1", link.Bulk, wire.KindSeen)
		calls := count(s, wire.KindIO)
		f.peer("g1", "s1").Call(wire.KindIO, nil, buf.Buf{}, nil)
		wantReverted(t, s, calls)
	})
}

func TestAWorkstationThatWasPutBackStartsNoCallOnAConnectionThatItHadLeft(t *testing.T) {
	simulate(t, 1, 0, func(t *testing.T, f *fleet) {
		w := f.outsider(cluster.Identity{Name: "w1", Role: cluster.Client})
		count(f.nodes["g1"], wire.KindForward)
		f.mustCall(w.Peer("g1", link.Main), wire.KindForward)
		f.forget(w, "g1", link.Main, wire.KindForward)
		calls := count(f.nodes["g1"], wire.KindForward)
		w.Peer("g1", link.Main).Call(wire.KindForward, nil, buf.Buf{}, nil)
		wantReverted(t, w, calls)
	})
}

func TestAProcessThatWasPutBackTakesNoDetourToAPeerThatRemembers(t *testing.T) {
	simulate(t, 2, 2, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.mustCall(f.peer("g1", "s1"), wire.KindIO)
		f.cut("g1", "s1")
		f.forget(f.nodes["g1"], "s1", link.Bulk, wire.KindIO)
		calls := count(f.nodes["s1"], wire.KindIO)
		f.peer("g1", "s1").Call(wire.KindIO, nil, buf.Buf{}, nil)
		wantReverted(t, f.nodes["g1"], calls)
	})
}

// splicing is a Network whose connections can lose a whole write unnoticed. TCP does that if
// the peer has had as many bytes from another history, and TLS too if they were as many records.
type splicing struct {
	link.Network
	lose *atomic.Bool
}

type spliced struct {
	net.Conn
	lose *atomic.Bool
}

func (s splicing) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := s.Network.Dial(ctx, addr)
	return spliced{c, s.lose}, err
}

func (s spliced) Write(p []byte) (int, error) {
	if s.lose.Swap(false) {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func TestAWriteThatDoesNotFollowTheLastEndsItsConnection(t *testing.T) {
	simulate(t, 0, 1, func(t *testing.T, f *fleet) {
		id, lose := cluster.Identity{Name: "g1", Role: cluster.Gateway}, new(atomic.Bool)
		g := link.New(link.Config{Self: id, Network: splicing{f.Host("g1"), lose}, Security: simnet.Security{Identity: id}})
		defer g.Close()
		g.Learn(f.addresses...)
		p := g.Peer("s1", link.Main)
		f.mustCall(p, wire.KindIO)
		lose.Store(true)
		calls := drive(t, p, ms, 0)
		time.Sleep(10 * ms)
		calls.finish(time.Second) // which wants every answer, in order
	})
}

func TestAWorkstationSoonGivesUpOnItsFormerGateways(t *testing.T) {
	simulate(t, 2, 0, func(t *testing.T, f *fleet) {
		w := f.outsider(cluster.Identity{Name: "w1", Role: cluster.Client})
		for _, g := range f.gateways {
			count(f.nodes[g], wire.KindForward)
		}
		f.mustCall(w.Peer("g1", link.Main), wire.KindForward)
		f.Host("g1").Pause()
		f.Host("g2").Pause() // so its handshake is slow
		const pause = 5 * time.Second
		time.AfterFunc(pause, f.Host("g2").Resume)
		began := time.Now()
		f.mustCall(w.Peer("g2", link.Main), wire.KindForward)
		if late := time.Since(began) - pause; late > 300*ms {
			t.Errorf("the call was answered %v after the pause", late)
		}
	})
}
