package link_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// Only the links of a tree are left, so each node has one route, and it is one of many to guess from.
func TestEveryNodeOnATreeIsFound(t *testing.T) {
	simulate(t, 6, 30, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(3 * time.Second)
		random := rand.New(rand.NewPCG(1, 1))
		for i := 1; i < len(f.addresses); i++ {
			parent := i - 1 - random.IntN(min(i, 8))
			for j, other := range f.addresses[:i] {
				if j != parent {
					f.cut(f.addresses[i].Name, other.Name)
				}
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		var searching sync.WaitGroup
		for _, server := range f.servers {
			searching.Go(func() {
				if !f.peer("g1", server).Reach(ctx) {
					t.Errorf("g1 found no route to %s", server)
				}
			})
		}
		searching.Wait()
	})
}

// Among a few nodes every link stands, and guesses find the route. In a fleet the one relay has
// never dialled the target, and only a broadcast asks it to.
func TestTheOnlyRouteIsFound(t *testing.T) {
	for _, size := range []struct {
		gateways, servers int
		limit             time.Duration
	}{{3, 6, 30 * ms}, {2, 400, 100 * ms}} {
		simulate(t, size.gateways, size.servers, func(t *testing.T, f *fleet) {
			f.linkUp()
			tr := drive(t, f.peer("g1", "s1"), ms, 512)
			time.Sleep(100 * ms)
			for _, a := range f.addresses {
				if a.Name != "s5" {
					f.cut(a.Name, "s1")
				}
			}
			time.Sleep(time.Second)
			tr.finish(size.limit)
		})
	}
}

// A link that is cut one way goes on bringing what the peer passes along for others. That must not pass for an answer.
func TestCarriedBytesHideNoCut(t *testing.T) {
	simulate(t, 1, 3, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.cut("g1", "s2")
		f.cut("s2", "s3")
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		f.nodes["g1"].Handle(wire.KindIO, echo)
		f.peer("s2", "g1").Call(wire.KindWatch, nil, buf.Buf{}, nil)
		time.Sleep(time.Second)
		f.Cut("g1", "s1")
		for range 500 {
			f.peer("s2", "g1").Call(wire.KindWatch, nil, buf.Buf{}, nil)
			time.Sleep(ms)
		}
		tr.finish(20 * ms)
	})
}

func TestASurveyEndsWithTheCallThatBeganIt(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, f *fleet) {
		for _, dead := range f.servers[:3] {
			f.Host(dead).Crash()
		}
		p := f.peer("g1", "s1")
		call := p.Call(wire.KindIO, nil, buf.Buf{}, nil)
		time.Sleep(5 * time.Second)
		if silent := f.peer("g1", "s2").Silent(); silent > 0 || f.Sent("g1", "s4") == 0 {
			t.Errorf("s2, which has no calls, counts as silent for %v; s4 was sent %d bytes", silent, f.Sent("g1", "s4"))
		}
		p.Cancel(call)
		time.Sleep(5 * time.Second)
		before := f.Sent("g1", "s4")
		time.Sleep(30 * time.Second)
		if sent := f.Sent("g1", "s4") - before; sent > 0 {
			t.Errorf("g1 sent %d more bytes to a neighbour, with no call left", sent)
		}
	})
}

// The route leads through two servers that have never dialled each other, and the log has both down, and two dead servers besides.
func TestARouteToANodeThatIsDownIsFoundWithNoLeader(t *testing.T) {
	simulate(t, 2, 400, func(t *testing.T, f *fleet) {
		f.linkUp()
		for _, n := range f.nodes {
			n.HeardLeader()
			for _, name := range f.servers[:4] {
				n.Peer(name, link.Main).SetDown(true)
			}
		}
		for _, a := range f.addresses {
			if a.Name != "s2" {
				f.cut(a.Name, "s1")
			}
			if a.Name != "s1" && a.Name != "s50" {
				f.cut(a.Name, "s2")
			}
			f.cut(a.Name, "s3")
			f.cut(a.Name, "s4")
		}
		drive(t, f.peer("g1", "s1"), time.Second, 512).finish(30 * time.Second)
	})
}

// No guess is echoed, and every server could dial the one that is sought.
func TestAPausedServerBehindACutGetsFewHandshakes(t *testing.T) {
	simulate(t, 4, 100, func(t *testing.T, f *fleet) {
		f.linkUp()
		before := f.handshakes()
		f.cut("g1", "s1")
		f.Host("s1").Pause()
		tr := drive(t, f.peer("g1", "s1"), 10*ms, 512)
		time.Sleep(200 * ms)
		f.Host("s1").Resume()
		time.Sleep(time.Second)
		tr.finish(220 * ms)
		if made := f.handshakes() - before; made > 8 {
			t.Errorf("%d handshakes", made)
		}
	})
}
