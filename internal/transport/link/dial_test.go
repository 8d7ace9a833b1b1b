package link_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// settled starts the monitors, waits for their links, and returns a count of the handshakes since.
func (f *fleet) settled() (handshakesSince func() uint64) {
	f.monitorAll()
	time.Sleep(10 * time.Second)
	before := f.handshakes()
	return func() uint64 { return f.handshakes() - before }
}

func TestAPausedPeerGetsNoHandshake(t *testing.T) {
	simulate(t, 6, 6, func(t *testing.T, f *fleet) {
		handshakes := f.settled()
		for _, g := range f.gateways {
			drive(t, f.peer(g, "s1"), 10*ms, 512)
		}
		f.Host("s1").Pause()
		time.Sleep(5 * time.Second)
		f.wantCell("g1", "s1", cluster.Unknown)
		if !f.peer("g1", "s1").Late() {
			t.Error("it is not reported as late")
		}
		f.Host("s1").Resume()
		time.Sleep(100 * ms)
		f.wantCell("g1", "s1", cluster.Up)
		if n := handshakes(); n != 0 {
			t.Errorf("%d handshakes", n)
		}
	})
}

func TestAShortCutCostsNoHandshake(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		handshakes := f.settled()
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		f.cut("g1", "s1")
		f.cut("g2", "s2")
		time.Sleep(time.Second)
		f.wantCell("g1", "s1", cluster.Cut)
		f.wantCell("s2", "g2", cluster.Cut)
		f.HealAll()
		time.Sleep(300 * ms)
		f.wantCell("g1", "s1", cluster.Up)
		f.wantCell("s2", "g2", cluster.Up)
		tr.finish(45 * ms)
		if n := handshakes(); n != 0 {
			t.Errorf("%d handshakes", n)
		}
	})
}

func TestPartnersBuddiesAndManagersDialAheadOfNeed(t *testing.T) {
	simulate(t, 2, 20, func(t *testing.T, f *fleet) {
		manager := f.outsider(cluster.Identity{Name: "m1", Role: cluster.Manager})
		f.monitorAll()
		for _, name := range f.servers {
			f.nodes[name].Monitor(append([]string{"s1"}, f.gateways...))
		}
		f.nodes["s1"].Monitor(append(f.servers[1:], f.gateways...))
		time.Sleep(10 * time.Second)
		before := f.handshakes()
		peers := []*link.Peer{f.peer("s1", "s2"), f.peer("s2", "s1"), f.peer("g1", "s3"), manager.Peer("s4", link.Main), manager.Peer("g2", link.Main)}
		for _, buddy := range f.nodes["s5"].Buddies() {
			peers = append(peers, f.peer("s5", buddy))
		}
		for _, p := range peers {
			p.Reach(t.Context())
		}
		if n := f.handshakes() - before; n != 0 {
			t.Errorf("%d first calls needed a handshake", n)
		}
	})
}

func TestHandshakesWithStrangersAreRationed(t *testing.T) {
	simulate(t, 0, 60, func(t *testing.T, f *fleet) {
		knock := func(seconds int) {
			for range seconds {
				for _, name := range f.servers[1:] {
					f.nodes["s1"].Knock(name)
				}
				time.Sleep(time.Second)
			}
		}
		knock(2)
		if n := f.handshakes(); n < 8 || n > 14 {
			t.Errorf("%d handshakes in 2 s", n)
		}
		knock(40)
		if n := f.handshakes(); n != 59 {
			t.Errorf("%d links in the end, of 59", n)
		}
	})
}

// Every server knocks at one that is down. Only if it stays down, though it answers, do they shake hands with it.
func TestBystandersLeaveAReturningNodeAlone(t *testing.T) {
	for lifted, want := range map[bool]uint64{true: 0, false: 199} {
		simulate(t, 0, 200, func(t *testing.T, f *fleet) {
			each := func(do func(n *link.Node)) {
				for _, name := range f.servers[1:] {
					do(f.nodes[name])
				}
			}
			f.Host("s1").Crash()
			nodes := maps.Clone(f.nodes)
			go func() {
				for wait.Sleep(t.Context(), 300*ms) {
					for _, n := range nodes {
						n.HeardLeader()
					}
				}
			}()
			each(func(n *link.Node) { n.Peer("s1", link.Main).SetDown(true) })
			each(func(n *link.Node) { n.Knock("s1") })
			time.Sleep(time.Second)
			f.start("s1")
			for i := 0; i == 0 || !lifted && i < 6; i++ {
				each(func(n *link.Node) { n.Knock("s1") })
				time.Sleep(time.Second)
			}
			each(func(n *link.Node) { n.Peer("s1", link.Main).SetDown(false) })
			time.Sleep(5 * time.Second)
			if got := f.handshakes(); got != want {
				t.Errorf("lifted %v: %d handshakes, want %d", lifted, got, want)
			}
		})
	}
}

func TestAnIdleWorkstationHangsUp(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		n := f.outsider(cluster.Identity{Name: "w", Role: cluster.Client})
		for i, step := range []struct {
			idle       time.Duration
			handshakes uint64
		}{{0, 1}, {time.Second, 1}, {3 * time.Second, 2}} {
			time.Sleep(step.idle)
			n.Peer("g1", link.Main).Call(wire.KindAttach, nil, buf.Buf{}, nil)
			time.Sleep(10 * ms)
			if got := n.Stats().Handshakes; got != step.handshakes {
				t.Errorf("step %d: %d handshakes, want %d", i, got, step.handshakes)
			}
		}
	})
}

// An isolated server dials every other, in case one link is left. It needs none of them once its own links are back.
func TestAReturningNodeMeetsNoStrangers(t *testing.T) {
	simulate(t, 12, 40, func(t *testing.T, f *fleet) {
		f.linkUp()
		for _, g := range f.gateways {
			f.cut("s1", g)
		}
		time.Sleep(1200 * ms)
		f.HealAll()
		time.Sleep(450 * ms)
		strangers := slices.DeleteFunc(slices.Clone(f.servers[1:]), func(s string) bool { return slices.Contains(f.nodes["s1"].Buddies(), s) })
		met := func() (count uint64) {
			for _, name := range strangers {
				count += f.nodes[name].Stats().Handshakes
			}
			return count
		}
		before := met()
		for _, name := range strangers {
			f.nodes["s1"].Knock(name)
		}
		time.Sleep(time.Second)
		if n := met() - before; n != 0 {
			t.Errorf("%d handshakes", n)
		}
	})
}

// When a storm's cut heals, thousands of links are still silent until TCP's next retransmission.
func TestACallThatFindsADetourCostsNoHandshake(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		handshakes := f.settled()
		f.SetConditions(simnet.Conditions{Latency: ms / 10, Retransmit: time.Hour, Buffer: 1 << 20})
		f.cut("g1", "s1")
		f.nodes["g1"].Sweep("s1")
		time.Sleep(time.Second)
		f.HealAll()
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		time.Sleep(100 * ms)
		tr.finish(20 * ms)
		if n := handshakes(); n != 0 {
			t.Errorf("%d handshakes", n)
		}
	})
}

// A rack is away for longer than connections are left to TCP's back-off. Its return must cost no handshakes.
func TestConnectionsOutlastALongCut(t *testing.T) {
	simulate(t, 12, 6, func(t *testing.T, f *fleet) {
		conditions := simnet.DefaultConditions()
		conditions.Retransmit = time.Second
		f.SetConditions(conditions)
		handshakes := f.settled()
		for _, g := range f.gateways {
			f.cut(g, "s1")
			f.peer(g, "s1").SetDown(true)
		}
		time.Sleep(20 * time.Second)
		f.HealAll()
		for _, g := range f.gateways {
			f.peer(g, "s1").SetDown(false)
		}
		time.Sleep(2100 * ms) // a ping and its pong may each wait for a retransmission
		for _, g := range f.gateways {
			f.wantCell(g, "s1", cluster.Up)
			f.wantCell("s1", g, cluster.Up)
		}
		if n := handshakes(); n != 0 {
			t.Errorf("%d handshakes", n)
		}
	})
}
