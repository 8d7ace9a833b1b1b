package link_test

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// detoured leaves g1 only g2 as its way to s1, in a fleet of two gateways and one server.
func (f *fleet) detoured() *link.Peer {
	f.t.Helper()
	f.linkUp()
	f.cut("g1", "s1")
	p := f.peer("g1", "s1")
	if code := call(p, wire.KindIO, nil, buf.Buf{}); code != wire.OK || f.nodes["g1"].Stats().Detoured != 1 {
		f.t.Fatalf("no detour was taken: %v", code)
	}
	return p
}

type tappedListener struct {
	net.Listener
	tap *tap
}

func (l tappedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tapped{c, l.tap}, nil
}

// The simulation's links are not encrypted, so a tap on a relay's connections sees all that the relay does.
func TestARelayCanNeitherReadNorChangeACall(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		f.nodes["g2"].Close()
		relay, eyes := f.addresses[1], &tap{Network: f.Host("g2")}
		f.nodes["g2"] = link.New(link.Config{Self: relay.Identity, Network: eyes, Security: simnet.Security{Identity: relay.Identity}})
		t.Cleanup(f.nodes["g2"].Close)
		f.nodes["g2"].Learn(f.addresses...)
		f.nodes["g2"].Serve(tappedListener{f.Host("g2").Listen(relay.Addr), eyes})
		p := f.detoured()
		eyes.mu.Lock()
		eyes.every = 10 << 20
		eyes.mu.Unlock()
		exchangeSecrets(t, p, wire.KindIO, 200)
		eyes.check(t)
	})
}

// keepBusy keeps some calls of 1 MiB under way, and counts their answers.
func keepBusy(p *link.Peer, depth int) *atomic.Int64 {
	answers, film := new(atomic.Int64), buf.Buf{B: make([]byte, 1<<20)}
	var next func(wire.Code, []byte, buf.Buf)
	next = func(wire.Code, []byte, buf.Buf) {
		answers.Add(1)
		p.Call(wire.KindIO, nil, film, next)
	}
	for range depth {
		p.Call(wire.KindIO, nil, film, next)
	}
	return answers
}

func TestARelayAndWhatItCarriesShareItsLink(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		p := f.detoured()
		f.Throttle("s1", 200<<20)
		carried, own := keepBusy(p, 32), keepBusy(f.peer("g2", "s1"), 32)
		time.Sleep(time.Second)
		if a, b := carried.Load(), own.Load(); a < b/3 || b < a/3 || a+b < 100 {
			t.Errorf("%d carried calls were answered, and %d of the relay's own", a, b)
		}
	})
}

func TestADetourOutlastsARestartOfAnyNodeOnIt(t *testing.T) {
	for _, name := range []string{"g2", "s1"} {
		simulate(t, 2, 1, func(t *testing.T, f *fleet) {
			tr := drive(t, f.detoured(), 10*ms, 64<<10)
			time.Sleep(100 * ms)
			f.Host(name).Kill()
			f.nodes[name].Close()
			f.start(name)
			f.monitorAll()
			time.Sleep(2 * time.Second)
			tr.finish(1500 * ms)
		})
	}
}

// The two have met, so the gateway needs no handshake at which it could be refused.
func TestARevokedNodeLosesItsDetourAndGetsNoOther(t *testing.T) {
	for _, refuser := range [][2]string{{"s1", "g1"}, {"g1", "s1"}} {
		simulate(t, 2, 1, func(t *testing.T, f *fleet) {
			p := f.detoured()
			f.nodes[refuser[0]].Revoke(cluster.Revocations{Serials: refuser[1:]})
			f.nodes["s1"].Handle(wire.KindIO, func(*link.Request) { t.Errorf("%s's revocation let a call through", refuser[0]) })
			p.Call(wire.KindIO, nil, buf.Buf{}, nil)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if p.Reach(ctx) {
				t.Errorf("reached, though %s refuses %s", refuser[0], refuser[1])
			}
		})
	}
}

// The direct connection is kept through a cut, and delivers what it held at the heal.
func TestNothingThatACutHeldUpIsTakenAfterItsHeal(t *testing.T) {
	for _, direction := range [][2]string{{"g1", "s1"}, {"s1", "g1"}} {
		simulate(t, 2, 1, func(t *testing.T, f *fleet) {
			var mu sync.Mutex
			var healed bool
			var last uint64
			f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
				mu.Lock()
				defer mu.Unlock()
				number := binary.BigEndian.Uint64(r.Header)
				if healed && number <= last {
					t.Errorf("call %d was started after call %d", number, last)
				}
				last = number
				echo(r)
			})
			f.linkUp()
			tr := drive(t, f.peer("g1", "s1"), ms, 4096)
			time.Sleep(50 * ms)
			before := f.handshakes()
			f.Cut(direction[0], direction[1])
			time.Sleep(100 * ms)
			mu.Lock()
			healed = true
			mu.Unlock()
			f.HealAll()
			time.Sleep(3 * time.Second)
			if tr.finish(30 * ms); f.nodes["g1"].Stats().Detoured != 0 || f.handshakes() != before {
				t.Error("the calls are not back on the connection that they left")
			}
		})
	}
}

// The first copies of the calls are answered slowly, all through the return to the direct connection.
func TestNoReplyOfAnEarlierTurnIsTaken(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		const calls = 4000
		f.SetConditions(simnet.Conditions{Latency: ms, Buffer: 2 << 20})
		f.linkUp()
		p, first := f.peer("g1", "s1"), make(chan *link.Request, calls)
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) { first <- r })
		for range calls {
			p.Call(wire.KindIO, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) { t.Error("an old reply was taken") })
		}
		time.Sleep(10 * ms)
		f.nodes["s1"].Handle(wire.KindIO, func(*link.Request) {})
		p.Avoid(true)
		time.Sleep(200 * ms)
		if f.nodes["g1"].Stats().Detoured != 1 {
			t.Fatal("no detour was taken")
		}
		p.Avoid(false)
		for range calls {
			(<-first).Reply(wire.OK, nil, buf.Buf{})
			time.Sleep(ms / 2)
		}
		if f.nodes["g1"].Stats().Detoured != 0 {
			t.Error("the calls did not go back")
		}
	})
}
