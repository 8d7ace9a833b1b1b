package link_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// No link is cut, and every process gets a moment's turn about twice a second. A fleet
// that answers this with more work than it does when all is well keeps itself starved.
func TestAStarvedFleetAddsNoWork(t *testing.T) {
	const spell = 20 * time.Second
	simulate(t, 4, 12, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(5 * time.Second)
		var calls []*traffic
		for _, g := range f.gateways {
			for _, s := range f.servers {
				calls = append(calls, drive(t, f.peer(g, s), 2*time.Second, 4096))
			}
		}
		total := func() (frames, detours uint64) {
			for _, n := range f.nodes {
				frames, detours = frames+n.Stats().Frames, detours+n.Stats().Detours
			}
			return frames, detours
		}
		before, _ := total()
		time.Sleep(spell)
		healthy, _ := total()

		var turns sync.WaitGroup
		for i, a := range f.addresses {
			turns.Go(func() {
				host, random := f.Host(a.Name), rand.New(rand.NewPCG(1, uint64(i)))
				for end := time.Now().Add(spell); time.Now().Before(end); time.Sleep(20 * ms) {
					host.Pause()
					time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					host.Resume()
				}
			})
		}
		turns.Wait()
		starved, detours := total()
		for _, tr := range calls {
			tr.stop()
		}
		time.Sleep(10 * time.Second)
		calls[0].finish(spell)
		if starved-healthy > healthy-before {
			t.Errorf("a fleet that took %d frames while healthy took %d, and %d detours, while starved for as long",
				healthy-before, starved-healthy, detours)
		}
	})
}

// starve has a node find its timers late by 100 ms, five times a second, until the test ends.
func (f *fleet) starve(name string) {
	go func() {
		for wait.Sleep(f.t.Context(), 200*ms) {
			f.nodes[name].NotePause(100 * ms)
		}
	}()
	time.Sleep(3 * time.Second)
}

func TestAStarvedNodeSearchesOnlyRoundLinksThatLosePackets(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.starve("g1")
		late := drive(t, f.peer("g1", "s1"), 10*ms, 512)
		f.Host("s1").Pause()
		time.Sleep(3 * time.Second)
		f.Host("s1").Resume()
		late.finish(4 * time.Second)
		if searches := f.nodes["g1"].Stats().Searches; searches > 0 {
			t.Errorf("%d searches for a peer that was only late", searches)
		}

		cut := drive(t, f.peer("g1", "s2"), 10*ms, 512)
		time.Sleep(time.Second)
		f.cut("g1", "s2")
		time.Sleep(time.Second)
		cut.finish(100 * ms)
	})
}

func TestAStarvedNodeLeavesADetourThatIsCut(t *testing.T) {
	simulate(t, 3, 1, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.cut("g1", "s1")
		f.cut("g3", "s1")
		f.starve("g1")
		tr := drive(t, f.peer("g1", "s1"), 10*ms, 512)
		time.Sleep(time.Second)
		f.HealAll()
		f.cut("g1", "s1")
		time.Sleep(5 * time.Second)
		f.cut("g2", "s1")
		time.Sleep(time.Second)
		tr.finish(250 * ms)
	})
}

func TestAStarvedNodeTestsAndAccusesNoPeerThatIsOnlyLate(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.starve("g1")
		late, cut := f.peer("g1", "s1"), f.peer("g1", "s2")
		f.Host("s1").Pause()
		f.cut("g1", "s2")
		calls := drive(t, late, time.Hour, 512)
		time.Sleep(time.Second)
		if e := late.Evidence(); e.Overdue() || e.Suspect() || late.Silent() > 0 {
			t.Errorf("a late peer is accused: %+v", e)
		}
		time.Sleep(9 * time.Second)
		if !late.Evidence().Suspect() {
			t.Error("a peer that has stopped for good is never suspected")
		}
		f.wantCell("g1", "s1", cluster.Up)
		f.wantCell("g1", cut.Name(), cluster.Cut) // which its keepalives have shown
		f.Host("s1").Resume()
		calls.finish(11 * time.Second)
	})
}

// The caller itself is never late, as a process that mostly sleeps is not.
func TestAfterASlowHandshakeTheNextIsLeftToFinish(t *testing.T) {
	simulate(t, 3, 1, func(t *testing.T, f *fleet) {
		for i, pause := range []time.Duration{2 * time.Second, 12 * time.Second} {
			gateway, p, reached := f.Host(f.gateways[i]), f.peer("s1", f.gateways[i]), make(chan bool, 1)
			gateway.Pause()
			go func() { reached <- p.Reach(t.Context()) }()
			time.Sleep(pause)
			if p.Cell() == cluster.Cut {
				t.Errorf("after %v the link is called cut", pause)
			}
			gateway.Resume()
			resumed := time.Now()
			if !<-reached || time.Since(resumed) > 10*ms {
				t.Errorf("the peer was reached %v after it resumed", time.Since(resumed))
			}
		}
		if searches := f.nodes["s1"].Stats().Searches; searches > 0 {
			t.Errorf("%d searches for peers that were only late", searches)
		}
	})
}

func TestAProcessThatWakesEchoesNoOldProbes(t *testing.T) {
	simulate(t, 8, 8, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.Host("s1").Pause()
		for _, g := range f.gateways {
			f.peer(g, "s1").Call(wire.KindIO, nil, buf.Buf{}, nil)
		}
		time.Sleep(6 * time.Second)
		others := func() (frames uint64) {
			for name, n := range f.nodes {
				if name != "s1" {
					frames += n.Stats().Frames
				}
			}
			return frames
		}
		before, woke := others(), f.nodes["s1"].Stats().Frames
		f.Host("s1").Resume()
		time.Sleep(5 * ms)
		waiting, caused := f.nodes["s1"].Stats().Frames-woke, others()-before
		if t.Logf("%d frames had waited, and they caused %d", waiting, caused); caused > waiting {
			t.Error("that is too many")
		}
	})
}
