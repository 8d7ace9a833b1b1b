//go:build linux

package procs

import (
	"testing"
	"time"
)

func TestProcessorsFollowTheLoad(t *testing.T) {
	g := sizer{most: 12, processors: 12}
	for _, step := range []struct {
		demand  float64 // cores
		batches bool    // the load keeps any number of processors busy, and never waits long
		within  time.Duration
		want    int
	}{
		{0.01, false, time.Second, 1},
		{0.8, false, 10 * time.Second, 1},
		{50, true, 10 * time.Second, 1},
		{3.5, false, 100 * time.Millisecond, 4},
		{3.5, false, 10 * time.Second, 4},
		{50, false, 100 * time.Millisecond, 12},
		{50, false, 10 * time.Second, 12},
		{50, true, 17 * time.Second, 1},
		{1.2, false, 10 * time.Second, 2},
		{0.3, false, time.Second, 1},
	} {
		var looks, kept int
		for range step.within / busyLook {
			var late time.Duration
			if !step.batches && step.demand > float64(g.processors) {
				late = 5 * time.Millisecond
			}
			g.observe(min(step.demand, float64(g.processors)), busyLook, late, 0)
			if looks++; g.processors >= step.want {
				kept++
			}
		}
		if g.processors > 2*step.want || step.want == 1 && g.processors != 1 || looks-kept > max(looks/10, 3) {
			t.Fatalf("%+v: %d processors at the end, and too few at %d of %d looks", step, g.processors, looks-kept, looks)
		}
	}
}

func TestABusyGateGetsProcessorsOnlyOnceTheyAreBusy(t *testing.T) {
	g := sizer{most: 12, processors: 1}
	for _, step := range []struct {
		cores float64
		gated int64 // at each look
		want  int
	}{{0.8, Slice, 1}, {0.6, 100 * Slice, 1}, {0.8, 100 * Slice, 2}, {0.8, Slice, 1}} {
		looks, kept := 0, 0
		for ; looks < int(3*mostPatience/busyLook); looks++ {
			g.observe(step.cores, busyLook, 0, step.gated)
			if g.processors == step.want {
				kept++
			}
		}
		if kept < looks*6/10 || g.processors > step.want {
			t.Fatalf("%+v: %d processors at the end, and the right number at %d of %d looks", step, g.processors, kept, looks)
		}
	}
}

func TestAnIdleProcessKeepsItsLeastProcessors(t *testing.T) {
	for least, want := range map[int]int{0: 1, 4: 4, 12: 8} {
		s := sizer{least: least, most: 8, processors: 8}
		for range 100 {
			s.observe(0.01, idleLook, 0, 0)
		}
		if s.processors != want {
			t.Errorf("with at least %d of 8, it keeps %d", least, s.processors)
		}
	}
}
