package gateway

import (
	"context"
	"net"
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

// always is a router with one place to go.
type always struct {
	nowhere
	peer *link.Peer
}

func (a always) route(*piece) (hop, wire.Code) { return hop{peer: a.peer, kind: wire.KindIO}, wire.OK }

// wires is a network whose connections count their writes, and can each be made to lose them.
type wires struct {
	link.Network
	mu    sync.Mutex
	conns []*wireConn
}

type wireConn struct {
	net.Conn
	writes atomic.Int64
	lost   atomic.Bool
}

func (w *wires) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := w.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conns = append(w.conns, &wireConn{Conn: c})
	return w.conns[len(w.conns)-1], nil
}

func (w *wires) dialled() []*wireConn {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.conns
}

func (c *wireConn) Write(p []byte) (int, error) {
	if c.writes.Add(1); c.lost.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// reader sends pieces to a server that answers each at once, with no body.
type reader struct {
	*dispatcher
	wires   wires
	main    *link.Peer
	waiting atomic.Int64
	longest atomic.Int64
}

func withReader(t *testing.T, f func(*testing.T, *reader)) {
	synctest.Test(t, func(t *testing.T) {
		network, r := simnet.New(1), new(reader)
		r.wires.Network = network.Host("g1")
		g1, s1 := cluster.Identity{Name: "g1", Role: cluster.Gateway}, cluster.Identity{Name: "s1", Role: cluster.Server}
		gateway := link.New(link.Config{Self: g1, Network: &r.wires, Security: simnet.Security{Identity: g1}})
		defer gateway.Close()
		server := link.New(link.Config{Self: s1, Network: network.Host("s1"), Security: simnet.Security{Identity: s1}})
		defer server.Close()
		server.Handle(wire.KindIO, func(q *link.Request) { q.Reply(wire.OK, nil, buf.Buf{}) })
		server.Serve(network.Host("s1").Listen("s1:1"))
		gateway.Learn(cluster.Address{Identity: s1, Addr: "s1:1"})
		r.main = gateway.Peer("s1", link.Main)
		r.dispatcher = newDispatcher(always{peer: r.main})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { r.run(ctx) })
		f(t, r)
		stop()
		running.Wait()
	})
}

// play sends a piece of 1 MiB after each gap.
func (r *reader) play(op wire.IOOp, gap, length time.Duration) {
	for range length / gap {
		began := time.Now()
		r.waiting.Add(1)
		r.submit(&piece{io: wire.IO{Op: op, Length: 1 << 20}, terms: terms{}.lasting(began, time.Minute), done: func(wire.Code, []byte, buf.Buf) {
			r.waiting.Add(-1)
			r.longest.Store(max(r.longest.Load(), int64(time.Since(began))))
		}})
		time.Sleep(gap)
	}
}

func TestOnlyASpellOfHeavyReadsIsSpread(t *testing.T) {
	withReader(t, func(t *testing.T, r *reader) {
		r.play(wire.Write, time.Millisecond, time.Second)
		r.play(wire.Read, 5*time.Millisecond, time.Second)
		if n := len(r.wires.dialled()); n != 1 {
			t.Fatalf("writes and light reads made %d connections", n)
		}
		r.play(wire.Read, time.Millisecond, 2*time.Second)
		conns := r.wires.dialled()
		for i, c := range conns {
			if len(conns) != 2 || c.writes.Load() < 200 {
				t.Errorf("connection %d of %d had %d writes", i+1, len(conns), c.writes.Load())
			}
		}
	})
}

func TestAReadLeavesALaneThatFailsAlone(t *testing.T) {
	withReader(t, func(t *testing.T, r *reader) {
		r.play(wire.Read, time.Millisecond, time.Second)
		r.wires.dialled()[1].lost.Store(true)
		r.play(wire.Read, time.Millisecond, time.Second)
		if longest := time.Duration(r.longest.Load()); r.waiting.Load() > 0 || longest > 40*time.Millisecond {
			t.Errorf("%d reads wait, and the longest took %v", r.waiting.Load(), longest)
		}
	})
}

// Failover looks only at the Main lane.
func TestAPeerIsSuspectThoughOnlyAnotherLaneWaitsForIt(t *testing.T) {
	withReader(t, func(t *testing.T, r *reader) {
		r.play(wire.Read, time.Millisecond, time.Second)
		for _, c := range r.wires.dialled() {
			c.lost.Store(true)
		}
		r.mu.Lock()
		r.spreads[r.main].second = false
		r.mu.Unlock()
		r.play(wire.Read, time.Millisecond, time.Millisecond)
		if time.Sleep(40 * time.Millisecond); !suspect(r.main) {
			t.Errorf("the evidence is %+v", r.main.Evidence())
		}
	})
}
