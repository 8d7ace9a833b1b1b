package store

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

var seeds = flag.Uint64("seeds", 12, "how many seeds TestCrashes runs")

const modelUnits = 3

// world is a store under random ops, and what each unit held after each of them.
type world struct {
	t    *testing.T
	ops  opSource
	disk *disk.Mem
	// losses draws the failed write-backs.
	losses *rand.Rand
	// raising has the store take the newest format in the middle of each life, unless a crash has left it with that.
	raising bool

	mu      sync.Mutex
	dice    *rand.Rand
	history [modelUnits][]*modelUnit
	done    [modelUnits]int // index in history of the last op that was Done
	crashes []crash
}

// crash is a disk, and the states that each unit may have on it.
type crash struct {
	disk    *disk.Mem
	allowed [modelUnits][]*modelUnit
}

// TestCrashes cuts the power or kills the process at random steps of commits,
// checkpoints and recoveries, and goes on from what is left.
func TestCrashes(t *testing.T) { crashes(t, opSource{}) }

func TestCrashesWithLayers(t *testing.T) { crashes(t, opSource{layered: true}) }

func TestCrashesWithSplitChunks(t *testing.T) { crashes(t, opSource{overwriting: true}) }

func TestCrashesWithSplitLayers(t *testing.T) { crashes(t, opSource{layered: true, overwriting: true}) }

func TestCrashesWithStreams(t *testing.T) { crashes(t, opSource{overwriting: true, streaming: true}) }

func TestCrashesAcrossAChangeOfFormat(t *testing.T) {
	crashesWhile(t, opSource{layered: true, blanking: true}, true)
}

func crashes(t *testing.T, kind opSource) { crashesWhile(t, kind, false) }

func crashesWhile(t *testing.T, kind opSource, raising bool) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				ops := kind
				ops.Rand = rand.New(rand.NewPCG(seed, 1))
				w := &world{t: t, raising: raising, ops: ops, dice: rand.New(rand.NewPCG(seed, 2)), losses: rand.New(rand.NewPCG(seed, 3))}
				from := crash{disk.NewMem(seed), [modelUnits][]*modelUnit{{nil}, {nil}, {nil}}}
				for life := range 7 {
					from = w.live(from, life >= 5)
				}
			})
		})
	}
}

// snap records what a crash would leave now.
func (w *world) snap(allowed func() [modelUnits][]*modelUnit) {
	c := crash{allowed: allowed()}
	if w.dice.IntN(4) == 0 {
		c.disk = w.disk.Clone()
	} else {
		c.disk = w.disk.Crash()
	}
	w.crashes = append(w.crashes, c)
}

func (w *world) snapEvery(steps int, allowed func() [modelUnits][]*modelUnit) {
	w.disk.Observe(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.dice.IntN(steps) == 0 {
			w.snap(allowed)
		}
	})
}

func (w *world) allowed() (states [modelUnits][]*modelUnit) {
	for u := range states {
		states[u] = slices.Clone(w.history[u][w.done[u]:])
	}
	return states
}

// recover opens a disk and returns the allowed state that each unit has.
func (w *world) recover(c crash) (*Store, [modelUnits]*modelUnit) {
	s := open(w.t, c.disk, Options{})
	return s, w.check(s, c.allowed)
}

func (w *world) check(s *Store, allowed [modelUnits][]*modelUnit) (found [modelUnits]*modelUnit) {
	var used int64
	for id := range found {
		u, err := observe(s, cluster.UnitID(id))
		if err != nil {
			w.t.Fatalf("unit %d: %v", id, err)
		}
		if !slices.ContainsFunc(allowed[id], u.equal) {
			w.t.Fatalf("unit %d is in none of its %d allowed states", id, len(allowed[id]))
		}
		found[id], used = u, used+u.used()
	}
	if got := s.Usage().Used; got != used {
		w.t.Fatalf("Used is %d, but the units hold %d", got, used)
	}
	return found
}

// live runs one life of the store, checks each crash in it, and returns one of them.
func (w *world) live(from crash, lossy bool) crash {
	w.disk, w.crashes = from.disk, nil
	w.snapEvery(40, func() [modelUnits][]*modelUnit { return from.allowed })
	s, found := w.recover(from)
	w.mu.Lock()
	for id, u := range found {
		w.history[id], w.done[id] = []*modelUnit{u}, 0
	}
	w.mu.Unlock()
	w.disk.SetLatency(time.Millisecond)
	w.snapEvery(150, w.allowed)

	count, failAt := 20+w.ops.IntN(300), w.ops.IntN(1000)
	// A lossy life also loses a write-back. The store stops if it had anything to lose, but at no set time.
	loseAt := count
	if lossy {
		loseAt = w.losses.IntN(count)
	}
	slots := make(chan struct{}, 1<<w.ops.IntN(6))
	for i := range count {
		if w.raising && i == count/2 {
			s.Allow(cluster.NewestLevel)
		}
		if i == failAt {
			w.disk.FailSyncs(syscall.EIO)
		}
		if i == loseAt {
			w.disk.FailWriteBack(syscall.EIO)
			w.disk.DropCache()
		}
		if w.ops.IntN(100) == 0 || w.ops.overwriting && !w.ops.streaming && w.ops.IntN(10) == 0 {
			time.Sleep(3 * spareTime)
		}
		slots <- struct{}{}
		if !w.submit(s, func() { <-slots }) {
			break
		}
	}
	if failAt >= count && loseAt >= count {
		do(w.t, s, Op{Kind: Barrier})
		w.check(s, w.allowed())
	}
	if err := s.Close(); (err != nil) != (failAt < count) && (err == nil || loseAt >= count) {
		w.t.Fatalf("Close: %v", err)
	}
	w.disk.Observe(nil)
	w.snap(w.allowed)

	next := w.crashes[w.dice.IntN(len(w.crashes))]
	next.disk = next.disk.Clone()
	for _, c := range w.crashes {
		s, _ := w.recover(c)
		must(w.t, s.Close())
	}
	return next
}

func (w *world) submit(s *Store, finished func()) bool {
	id := w.ops.IntN(modelUnits)
	op := w.ops.next(cluster.UnitID(id))
	w.mu.Lock()
	at := len(w.history[id])
	w.history[id] = append(w.history[id], w.history[id][at-1].after(op))
	w.mu.Unlock()
	op.Done = func(err error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if err == nil {
			if w.done[id]++; w.done[id] != at {
				w.t.Errorf("unit %d: op %d was Done in place of op %d", id, at, w.done[id])
			}
		}
		finished()
	}
	err := s.Submit(op)
	if err != nil && !errors.Is(err, ErrFailed) {
		w.t.Fatal(err)
	}
	return err == nil
}
