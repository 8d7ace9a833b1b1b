package link_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/wait"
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
