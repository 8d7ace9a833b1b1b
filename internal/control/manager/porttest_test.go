package manager

import (
	"context"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

func TestOnlyAServerWithTimeToSpareOutperformsItsPartner(t *testing.T) {
	for outcome, want := range map[carried]bool{carriedInTime: false, carriedBriskly: true} {
		var c portTests
		for range unfitAfter {
			c.of(1).note(outcome)
			c.of(2).note(carriedNothing)
		}
		if got := c.outperforms(1, 2); got != want {
			t.Errorf("after outcome %d, the partner is dropped: %v", outcome, got)
		}
	}
}

func TestAProcessThatHasEndedIsNotFoundLossy(t *testing.T) {
	simulate(t, func(f *fleet) {
		l, s1, s2 := f.leader().leader.Load(), f.id("s1"), f.id("s2")
		for _, n := range f.nodes {
			link.Answer(n.link, wire.KindProbe, func(context.Context, cluster.Identity, wire.Probe) (wire.Probed, wire.Code) {
				return wire.Probed{}, wire.OK
			})
		}
		test := func() carried {
			ctx, cancel := context.WithTimeout(l.ctx, 2*carryWait)
			defer cancel()
			return l.testPort(ctx, s1, s2)
		}
		if got := test(); got != carriedNothing {
			t.Errorf("a running server that carries nothing has outcome %d", got)
		}
		f.stops["s1"]()
		delete(f.stops, "s1")
		if got := test(); got != carriedUnknown {
			t.Errorf("a server that has ended has outcome %d", got)
		}
	})
}

// Over a lossy link most connections fail, so one that has got through must be enough.
func TestOneQuickConnectionShowsThatAPortIsNotFull(t *testing.T) {
	simulate(t, func(f *fleet) {
		l := f.leader().leader.Load()
		ctx, cancel := context.WithTimeout(l.ctx, carryWait)
		defer cancel()
		f.net.SetConditions(simnet.Conditions{Latency: time.Millisecond}) // no jitter, so that every connection takes as long
		began := time.Now()
		l.peer(f.id("s1")).Listens(ctx)
		time.AfterFunc(time.Since(began)*9/8, func() { f.cut("s1", "m1", "m2", "m3") })
		if !l.hasQuickPort(ctx, f.id("s1"), 0) {
			t.Error("the port does not count as quick")
		}
	})
}

// So it is when a lost rack's partners are all doubted, and the leader's own port makes every dial late.
func TestHundredsOfLatePortsAreNotAllDialledWithoutAPause(t *testing.T) {
	const ports, lasting = 200, 2 * time.Second
	simulate(t, func(f *fleet) {
		l, s1 := f.leader().leader.Load(), f.id("s1")
		f.cut("s1", "m1", "m2", "m3")
		ctx, cancel := context.WithTimeout(l.ctx, lasting)
		defer cancel()
		before := f.net.Dialled()
		var lookers sync.WaitGroup
		for range ports {
			lookers.Go(func() { l.hasQuickPort(ctx, s1, lasting) })
		}
		lookers.Wait()
		if dials := f.net.Dialled() - before; dials > 4000 {
			t.Errorf("the leader made %d dials in %v", dials, lasting)
		}
	})
}

func TestDialsShowLossAndNotAQueueOrOneCut(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(f *fleet)
		lossy bool
	}{
		"loss": {func(f *fleet) { f.net.LoseDials("s1", 0.7) }, true},
		"a cut that heals": {func(f *fleet) {
			f.cut("s1", "m1", "m2", "m3")
			time.AfterFunc(time.Second/2, func() {
				for _, m := range []string{"m1", "m2", "m3"} {
					f.net.Heal("s1", m)
					f.net.Heal(m, "s1")
				}
			})
		}, false},
		"a queue that comes and goes": {func(f *fleet) { fillByTurns(f, "s1") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet) {
				l, s1 := f.leader().leader.Load(), f.id("s1")
				c.fault(f)
				ctx, cancel := context.WithTimeout(l.ctx, 5*time.Second)
				defer cancel()
				var lookers sync.WaitGroup
				lookers.Go(func() { // as a partner's refused requests do, which have the port tested
					for wait.Sleep(ctx, wire.ChangeWait) {
						l.doubt(f.id("s2"), s1)
					}
				})
				for range 2 { // as watches do
					lookers.Go(func() {
						for wait.Sleep(ctx, timing.Stall) {
							l.hasQuickPort(ctx, s1, 0)
						}
					})
				}
				lookers.Wait()
				l.noteBehindQueue(s1)
				if lossy := !l.behindQueue(s1); lossy != c.lossy {
					t.Errorf("the port is taken to lose packets: %v", lossy)
				}
			})
		})
	}
}

// fillByTurns narrows a server's port, and gives it half a second's bytes in each of the next five seconds.
func fillByTurns(f *fleet, server string) {
	f.net.Choke(server, 1<<20)
	peer := f.leader().leader.Load().peer(f.id(server)).On(link.Bulk)
	for i := range time.Duration(5) {
		time.AfterFunc(i*time.Second, func() {
			peer.Call(wire.KindEcho, wire.Marshal(false), buf.Buf{B: make([]byte, 512<<10)}, nil)
		})
	}
}
