package link_test

import (
	"context"
	"errors"
	"net"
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

func call(p *link.Peer, kind wire.Kind, header []byte, body buf.Buf) wire.Code {
	answered := make(chan wire.Code, 1)
	p.Call(kind, header, body, func(code wire.Code, _ []byte, _ buf.Buf) { answered <- code })
	return <-answered
}

func TestBadCallsAreRefusedAndHarmNoOther(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		huge := buf.Buf{B: make([]byte, link.MaxBody+1)}
		f.nodes["s1"].Handle(wire.KindApply, echo)
		f.nodes["s1"].Handle(wire.KindReport, func(r *link.Request) { r.Reply(wire.OK, nil, huge) })
		for _, c := range []struct {
			name   string
			kind   wire.Kind
			header []byte
			body   buf.Buf
			want   wire.Code
		}{
			{"another role's kind", wire.KindApply, []byte("x"), buf.Buf{}, wire.Denied},
			{"an unknown kind", 200, nil, buf.Buf{}, wire.Denied},
			{"no handler", wire.KindFailoverHint, nil, buf.Buf{}, wire.Busy},
			{"a long body", wire.KindIO, nil, huge, wire.Invalid},
			{"a long header", wire.KindIO, make([]byte, 64<<20+1), buf.Buf{}, wire.Invalid},
			{"a long reply", wire.KindReport, nil, buf.Buf{}, wire.Invalid},
			{"the limits", wire.KindIO, make([]byte, 64<<20), huge.Slice(0, link.MaxBody), wire.OK},
		} {
			if got := call(f.peer("g1", "s1"), c.kind, c.header, c.body); got != c.want {
				t.Errorf("%s: got %v, want %v", c.name, got, c.want)
			}
		}
		if n := f.handshakes(); n != 1 {
			t.Errorf("%d connections were needed", n)
		}
	})
}

func TestAskWaitsForTheAddressAndDecodesAnyCode(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		link.Answer(f.nodes["s1"], wire.KindFailoverHint, func(_ context.Context, from cluster.Identity, q string) (string, wire.Code) {
			return from.Name + q, wire.Stale
		})
		f.nodes["g1"].Forget("s1")
		time.AfterFunc(time.Second, func() { f.nodes["g1"].Learn(f.addresses...) })
		began := time.Now()
		got, err := link.Ask[string, string](t.Context(), f.peer("g1", "s1"), wire.KindFailoverHint, "?")
		if took := time.Since(began); got != "g1?" || !errors.Is(err, wire.Stale) || took < time.Second || took > 1010*ms {
			t.Fatalf("got %q, %v after %v", got, err, took)
		}
	})
}

func TestCancelledCallIsNotSentAgain(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		var arrived atomic.Int32
		f.nodes["s1"].Handle(wire.KindFailoverHint, func(*link.Request) { arrived.Add(1) })
		p := f.peer("g1", "s1")
		id := p.Call(wire.KindFailoverHint, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) { t.Error("done ran") })
		time.Sleep(time.Second)
		if !p.Cancel(id) || p.Cancel(id) {
			t.Fatal("Cancel must succeed exactly once")
		}
		f.Reset("g1", "s1")
		if code := call(p, wire.KindIO, nil, buf.Buf{}); code != wire.OK || arrived.Load() != 1 {
			t.Fatalf("%v; the cancelled call arrived %d times", code, arrived.Load())
		}
	})
}

func TestLongPollIsCheapAndNotSilent(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		f.nodes["s1"].Handle(wire.KindWatch, func(*link.Request) {})
		p := f.peer("g1", "s1")
		p.Call(wire.KindWatch, nil, buf.Buf{}, nil)
		time.Sleep(5 * time.Second)
		before := f.Sent("g1", "s1")
		time.Sleep(time.Minute)
		if sent := f.Sent("g1", "s1") - before; sent > 2000 || p.Silent() != 0 || f.handshakes() != 1 {
			t.Fatalf("%d bytes, silent %v, %d handshakes", sent, p.Silent(), f.handshakes())
		}
		f.linkUp()
		f.cut("g1", "s1")
		drive(t, p, ms, 0).finish(45 * ms)
	})
}

func TestExpectedRepliesCountAsLoad(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		held := make(chan *link.Request, 200)
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
			r.Expect(1 << 20)
			held <- r
		})
		for range cap(held) {
			f.peer("g1", "s1").Call(wire.KindIO, nil, buf.Buf{}, nil)
		}
		time.Sleep(time.Second)
		if len(held) != 128 {
			t.Fatalf("%d requests held", len(held))
		}
		for range cap(held) {
			(<-held).Reply(wire.OK, nil, buf.Buf{})
		}
	})
}

func TestBackPressureBoundsRequestsAndIsNoCut(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		const calls = 200
		held := make(chan *link.Request, calls)
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) { held <- r })
		p, body := f.peer("g1", "s1"), buf.Buf{B: make([]byte, 1<<20)}
		var answered atomic.Int32
		for range calls {
			p.Call(wire.KindIO, nil, body, func(wire.Code, []byte, buf.Buf) { answered.Add(1) })
		}
		time.Sleep(5 * time.Second)
		if len(held) != 128 || p.Silent() != 0 || f.nodes["g1"].Stats().Searches != 0 {
			t.Fatalf("%d requests held, silent %v, %+v", len(held), p.Silent(), f.nodes["g1"].Stats())
		}
		for range calls {
			(<-held).Reply(wire.OK, nil, buf.Buf{})
		}
		time.Sleep(10 * ms)
		if answered.Load() != calls {
			t.Fatalf("%d calls answered", answered.Load())
		}
	})
}

func TestRevokedNodeIsHungUpOnByEveryRoute(t *testing.T) {
	simulate(t, 2, 2, func(t *testing.T, f *fleet) {
		p := f.peer("g1", "s1")
		if !p.Reach(t.Context()) {
			t.Fatal("not reached")
		}
		f.nodes["s1"].Revoke(cluster.Revocations{Serials: []string{"g1"}})
		time.Sleep(10 * ms)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if p.Reach(ctx) {
			t.Fatal("reached with a revoked certificate")
		}
		if !f.peer("g2", "s1").Reach(t.Context()) {
			t.Fatal("another gateway was refused")
		}
	})
}

// firstDial is a Network that keeps its first connection.
type firstDial struct {
	link.Network
	conn atomic.Pointer[net.Conn]
}

func (n *firstDial) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	n.conn.CompareAndSwap(nil, &c)
	return c, err
}

// The direct connection outlasts a cut, so its kernel would deliver the call's data at the heal.
func TestCancellingDataThatACutHoldsEndsTheConnection(t *testing.T) {
	for _, c := range []struct {
		role  cluster.Role
		cut   bool
		after time.Duration
	}{{cluster.Gateway, false, 0}, {cluster.Gateway, true, 500 * ms}, {cluster.Gateway, true, ms}, {cluster.Gateway, true, 15 * ms}, {cluster.Client, true, 15 * ms}} {
		simulate(t, 0, 1, func(t *testing.T, f *fleet) {
			self, network := cluster.Identity{Name: "g1", Role: c.role}, &firstDial{Network: f.Host("g1")}
			n := link.New(link.Config{Self: self, Network: network, Security: simnet.Security{Identity: self}})
			defer n.Close()
			n.Learn(f.addresses...)
			p, body := n.Peer("s1", link.Main), buf.Buf{B: make([]byte, 4096)}
			if !p.Reach(t.Context()) {
				t.Fatal("not reached")
			}
			open := func() bool { return (*network.conn.Load()).SetWriteDeadline(time.Time{}) == nil }
			if c.cut {
				f.cut("g1", "s1")
			}
			id := p.Call(wire.KindIO, nil, body, nil)
			synctest.Wait()
			time.Sleep(c.after)
			before := open()
			p.Cancel(id)
			time.Sleep(100 * ms)
			if !before || open() == c.cut {
				t.Errorf("%+v: the connection is open: %v before the call is cancelled, and %v after", c, before, open())
			}
		})
	}
}
