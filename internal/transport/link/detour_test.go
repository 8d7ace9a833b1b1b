package link_test

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestCutCostsOneShortStallAndHealNone(t *testing.T) {
	for name, cut := range map[string]func(*fleet){
		"both ways": func(f *fleet) { f.cut("g1", "s1") },
		"outward":   func(f *fleet) { f.Cut("g1", "s1") },
		"inward":    func(f *fleet) { f.Cut("s1", "g1") },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 6, func(t *testing.T, f *fleet) {
				f.linkUp()
				tr := drive(t, f.peer("g1", "s1"), ms, 4096)
				time.Sleep(time.Second)
				cut(f)
				time.Sleep(500 * ms)
				f.wantCell("g1", "s1", cluster.Cut)
				if s := f.peer("g1", "s1").Silent(); s != 0 {
					t.Fatalf("silent for %v on a working detour", s)
				}
				time.Sleep(5 * time.Second)
				resent := f.nodes["g1"].Stats().BytesResent
				f.HealAll()
				time.Sleep(time.Second)
				f.wantCell("g1", "s1", cluster.Up)
				time.Sleep(2 * time.Second)
				tr.finish(20 * ms)
				if s := f.nodes["g1"].Stats(); s.Detours != 1 || s.Detoured != 0 || s.BytesResent != resent {
					t.Fatalf("want one detour, ended without sending more than %d bytes again: %+v", resent, s)
				}
			})
		})
	}
}

func TestCallsFirstArriveInOrderThroughChangingRoutes(t *testing.T) {
	simulate(t, 3, 3, func(t *testing.T, f *fleet) {
		var mu sync.Mutex
		var highest uint64
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
			mu.Lock()
			number := binary.BigEndian.Uint64(r.Header)
			if number > highest+1 {
				t.Errorf("call %d arrived after %d", number, highest)
			}
			highest = max(highest, number)
			mu.Unlock()
			echo(r)
		})
		f.linkUp()
		tr := drive(t, f.peer("g1", "s1"), ms, 20_000)
		routes := []string{"g1", "g2", "g3", "s2", "s3"}
		for i := range 40 {
			f.HealAll()
			for j, via := range routes {
				if j != i*3%len(routes) {
					f.cut(via, "s1")
				}
			}
			time.Sleep(300 * ms)
			f.Reset("g1", routes[i%len(routes)])
		}
		tr.finish(250 * ms)
	})
}

func TestFlappingCostsFewStalls(t *testing.T) {
	for _, half := range []time.Duration{100 * ms, 700 * ms, 3 * time.Second} {
		t.Run(half.String(), func(t *testing.T) {
			simulate(t, 3, 6, func(t *testing.T, f *fleet) {
				f.linkUp()
				tr := drive(t, f.peer("g1", "s1"), 2*ms, 512)
				for range 30 * time.Second / (2 * half) {
					time.Sleep(half)
					f.cut("g1", "s1")
					time.Sleep(half)
					f.HealAll()
				}
				tr.finish(20 * ms)
				if s := f.nodes["g1"].Stats(); s.Detours > 3 {
					t.Fatalf("left the direct link %d times", s.Detours)
				}
				if f.peer("g1", "s1").Cell() == cluster.Up {
					t.Fatal("a flapping link is up")
				}
			})
		})
	}
}

func TestResetsCostNoTimeOut(t *testing.T) {
	simulate(t, 2, 2, func(t *testing.T, f *fleet) {
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		for range 50 {
			time.Sleep(100 * ms)
			f.Reset("g1", "s1")
		}
		tr.finish(10 * ms)
	})
}

func TestSlowIsNotCut(t *testing.T) {
	simulate(t, 3, 3, func(t *testing.T, f *fleet) {
		p := f.peer("g1", "s1")
		// 2 KiB per 2 ms: one call takes a second to cross, and its ping waits behind it.
		f.SetConditions(simnet.Conditions{Latency: 2 * ms, Buffer: 2 << 10})
		if !p.Reach(t.Context()) {
			t.Fatal("not reached")
		}
		time.Sleep(5 * time.Second)
		before := f.nodes["g1"].Stats()
		drive(t, p, 1500*ms, 1<<20)
		for range 100 {
			time.Sleep(100 * ms)
			f.wantCell("g1", "s1", cluster.Up)
		}
		if s := f.nodes["g1"].Stats(); s.Searches != before.Searches || s.BytesResent != 0 {
			t.Fatalf("before %+v, after %+v", before, s)
		}
	})
}

func TestBriefPausesBlameNobody(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		time.Sleep(time.Second)
		for i := range 20 {
			f.Host("s1").Pause()
			time.Sleep(time.Duration(i+1) * 25 * ms)
			f.wantCell("g1", "s1", cluster.Up)
			f.wantCell("g2", "s1", cluster.Up)
			f.Host("s1").Resume()
			time.Sleep(300 * ms)
		}
		tr.finish(510 * ms)
		if s := f.nodes["g1"].Stats(); s.Detours != 0 || s.BytesResent != 0 {
			t.Fatalf("a slow peer was treated as cut off: %+v", s)
		}
	})
}

func TestDeadPeerIsSilentCheapAndFoundAgain(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		p := f.peer("g1", "s1")
		tr := drive(t, p, 20*ms, 512)
		time.Sleep(time.Second)
		f.Host("s1").Crash()
		time.Sleep(270 * ms)
		if s := p.Silent(); s < 200*ms || s > 270*ms {
			t.Fatalf("silent for %v, 270ms after a crash", s)
		}
		time.Sleep(5 * time.Second)
		before := f.handshakes()
		time.Sleep(10 * time.Second)
		if n := f.handshakes() - before; n > 100 {
			t.Fatalf("%d handshakes in 10s over one dead peer", n)
		}
		f.start("s1")
		time.Sleep(time.Second)
		f.wantCell("g1", "s1", cluster.Up)
		if s := p.Silent(); s != 0 {
			t.Fatalf("silent for %v after the restart", s)
		}
		tr.finish(16 * time.Second)
	})
}

func TestAvoidPrefersADetourButNeverBlocks(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		f.linkUp()
		p := f.peer("g1", "s1")
		tr := drive(t, p, ms, 512)
		for _, step := range []struct {
			do       func()
			detoured int
		}{
			{func() {}, 0},
			{func() { p.Avoid(true) }, 1},
			{func() { f.cut("g1", "g2") }, 0},
			{f.HealAll, 1},
			{func() { p.Avoid(false) }, 0},
		} {
			step.do()
			time.Sleep(3 * time.Second)
			if got := f.nodes["g1"].Stats().Detoured; got != step.detoured {
				t.Fatalf("%d peers on a detour, want %d", got, step.detoured)
			}
			f.wantCell("g1", "s1", cluster.Up)
		}
		tr.finish(70 * ms)
	})
}

func TestWorkstationUsesNoRelay(t *testing.T) {
	simulate(t, 2, 2, func(t *testing.T, f *fleet) {
		n := f.outsider(cluster.Identity{Name: "w", Role: cluster.Client})
		f.cut("w", "g1")
		p := n.Peer("g1", link.Main)
		answered := make(chan wire.Code, 1)
		p.Call(wire.KindAttach, nil, buf.Buf{}, func(code wire.Code, _ []byte, _ buf.Buf) { answered <- code })
		time.Sleep(2 * time.Second)
		if p.Silent() < time.Second || n.Stats().Handshakes != 0 {
			t.Fatalf("silent %v, %+v", p.Silent(), n.Stats())
		}
		f.HealAll()
		if code := <-answered; code != wire.Busy {
			t.Fatalf("got %v from a node without a handler", code)
		}
	})
}

func TestLongQueuesBlameNobodyAndAreSoonForgotten(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		p := f.peer("g1", "s1")
		tr := drive(t, p, 50*ms, 4096)
		time.Sleep(time.Second)
		queued := simnet.DefaultConditions()
		queued.Latency, queued.Jitter = 50*ms, 50*ms
		f.SetConditions(queued)
		for range 1000 {
			time.Sleep(10 * ms)
			f.wantCell("g1", "s1", cluster.Up)
			f.wantCell("s2", "g2", cluster.Up)
			if s := p.Silent(); s >= 200*ms {
				t.Fatalf("silent for %v", s)
			}
		}
		tr.finish(250 * ms)
		if s := f.nodes["g1"].Stats(); s.Detours != 0 || s.BytesResent != 0 {
			t.Fatalf("congestion was treated as a cut: %+v", s)
		}

		f.SetConditions(simnet.DefaultConditions())
		time.Sleep(5 * time.Second)
		f.cut("g1", "s1")
		drive(t, p, ms, 0).finish(50 * ms)
	})
}

func TestCallsGoBackWhenEveryDetourFails(t *testing.T) {
	simulate(t, 3, 9, func(t *testing.T, f *fleet) {
		f.linkUp()
		p := f.peer("g1", "s1")
		tr := drive(t, p, ms, 512)
		p.Avoid(true)
		for _, step := range []struct {
			resets   int
			wait     time.Duration
			detoured int
		}{{1, 2 * time.Second, 1}, {3, 2 * time.Second, 0}, {0, 10 * time.Second, 1}} {
			for range step.resets {
				time.Sleep(200 * ms)
				for _, relay := range append(f.servers[1:], f.gateways[1:]...) {
					f.Reset("g1", relay)
				}
			}
			time.Sleep(step.wait)
			if got := f.nodes["g1"].Stats().Detoured; got != step.detoured {
				t.Fatalf("%d peers on a detour after %d failed, want %d", got, step.resets, step.detoured)
			}
		}
		tr.finish(70 * ms)
	})
}

func TestAWideCutCostsNoHandshake(t *testing.T) {
	simulate(t, 12, 40, func(t *testing.T, f *fleet) {
		f.linkUp()
		var all []*traffic
		for _, g := range f.gateways[:6] {
			for _, s := range f.servers[:20] {
				all = append(all, drive(t, f.peer(g, s), 10*ms, 4096))
			}
		}
		time.Sleep(100 * ms)
		before := f.handshakes()
		for _, g := range f.gateways[:6] {
			for _, s := range f.servers[:20] {
				f.cut(g, s)
			}
		}
		time.Sleep(200 * ms)
		if made := f.handshakes() - before; made > 0 {
			t.Errorf("the detours took %d handshakes", made)
		}
		for _, tr := range all {
			tr.stop()
		}
		for _, tr := range all {
			tr.finish(30 * ms)
		}
	})
}

func TestProcessesThatHaveNeverMetFindADetour(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.cut("g1", "s1")
		f.linkUp()
		drive(t, f.peer("g1", "s1"), ms, 4096).finish(20 * ms)
	})
}

func TestAnIdleDetourClosesAndItsPathIsRemembered(t *testing.T) {
	simulate(t, 2, 40, func(t *testing.T, f *fleet) {
		f.linkUp()
		path := []string{"g1", "s7", "s30", "s1"}
		for i, node := range path[:len(path)-1] {
			for _, a := range f.addresses {
				if a.Name != path[i+1] && a.Name != path[max(i-1, 0)] {
					f.cut(node, a.Name)
				}
			}
		}
		if !f.peer("g1", "s1").Reach(t.Context()) {
			t.Fatal("not reached")
		}
		time.Sleep(11 * time.Second)
		if s := f.nodes["g1"].Stats(); s.Detoured != 0 {
			t.Fatalf("an idle detour is still open: %+v", s)
		}
		drive(t, f.peer("g1", "s1"), ms, 512).finish(10 * ms)
	})
}

// The peer's answers on the direct link are late, and those by a relay nearly as late.
func TestASlowEchoAloneWinsNothing(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.linkUp()
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		conditions := simnet.DefaultConditions()
		conditions.Retransmit, conditions.Jitter = 0, 0
		f.SetConditions(conditions)
		time.Sleep(time.Second)
		f.Host("s1").Pause()
		f.Cut("s1", "g1")
		time.Sleep(100 * ms)
		f.Host("s1").Resume()
		time.Sleep(350 * time.Microsecond)
		f.HealAll()
		time.Sleep(time.Second)
		tr.finish(110 * ms)
		if s := f.nodes["g1"].Stats(); s.Detours != 0 {
			t.Fatalf("a detour won by a nose: %+v", s)
		}
	})
}

// The gateway's last round trips were all slow, for a reason that has passed.
func TestACutJustAfterAHiccupIsFoundAsSoon(t *testing.T) {
	simulate(t, 3, 12, func(t *testing.T, f *fleet) {
		f.linkUp()
		for _, s := range f.servers[1:] {
			f.Host(s).Pause()
			f.peer("g1", s).Probe()
		}
		time.Sleep(15 * ms)
		for _, s := range f.servers[1:] {
			f.Host(s).Resume()
		}
		time.Sleep(ms)
		f.cut("g1", "s1")
		drive(t, f.peer("g1", "s1"), time.Second, 512).finish(15 * ms)
	})
}

// Most of its outages end too soon to be blamed on it.
func TestAQuickFlapNeverPassesForCalm(t *testing.T) {
	simulate(t, 2, 2, func(t *testing.T, f *fleet) {
		f.linkUp()
		p := f.peer("g1", "s1")
		drive(t, p, 50*ms, 512)
		var noticed bool
		for i := range 1000 {
			time.Sleep(100 * ms)
			f.cut("g1", "s1")
			time.Sleep(100 * ms)
			f.HealAll()
			if p.Cell() == cluster.Up && (noticed || i > 300) {
				t.Fatalf("the link is up after %d flaps", i)
			}
			noticed = noticed || p.Cell() == cluster.Impaired
		}
	})
}

// The peer echoes at once by any relay, while the direct connection's reader is held up.
func TestAPeerThatIsBehindOnOneConnectionIsNotGoneRound(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
			f.holdReader(50 * ms)
			echo(r)
		})
		f.linkUp()
		tr := drive(t, f.peer("g1", "s1"), 200*ms, 512)
		time.Sleep(2 * time.Second)
		tr.finish(55 * ms)
		if s := f.nodes["g1"].Stats(); s.Searches == 0 || s.Detours > 0 {
			t.Fatalf("want searches, and no detour: %+v", s)
		}
	})
}

// Every gateway searches for the server at once, first as for a late process and then as for a silent machine.
func TestAHiccupDrawsFewProbes(t *testing.T) {
	for _, silent := range []bool{false, true} {
		simulate(t, 30, 40, func(t *testing.T, f *fleet) {
			f.linkUp()
			for _, g := range f.gateways {
				drive(t, f.peer(g, "s1"), 10*ms, 0)
			}
			time.Sleep(100 * ms)
			received := func() (bytes int64) {
				for _, a := range f.addresses {
					bytes += f.Sent(a.Name, "s1")
				}
				return bytes
			}
			before := received()
			f.Host("s1").Pause()
			for _, g := range f.gateways {
				if silent {
					f.cut(g, "s1")
				}
			}
			time.Sleep(200 * ms)
			sent := received() - before
			f.Host("s1").Resume()
			if sent > 100<<10 {
				t.Errorf("the server was sent %d bytes", sent)
			}
		})
	}
}
