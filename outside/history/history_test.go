package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func writer(name, identity string, opened, goodbye time.Duration) *Writer {
	return &Writer{Name: name, Identity: identity, Client: identity, Opened: opened, Goodbye: goodbye}
}

func write(by *Writer, v Value, start, end time.Duration) *Op {
	return &Op{By: by, Write: true, Value: v, Start: start, End: end, OK: true}
}

func givenUp(by *Writer, v Value, start, end time.Duration) *Op {
	return &Op{By: by, Write: true, Value: v, Start: start, End: end}
}

func read(by *Writer, v Value, start, end time.Duration) *Op {
	return &Op{By: by, Value: v, Start: start, End: end, OK: true}
}

func in(block int64, o *Op) *Op {
	o.Block = block
	return o
}

func TestPlantedHistories(t *testing.T) {
	a, leaves := writer("a", "A", 0, Never), writer("a", "A", 0, 9)
	back, b, early := writer("a again", "A", 10, Never), writer("b", "B", 10, Never), writer("early", "B", 0, Never)
	viewer := &Writer{Name: "viewer", ReadOnly: true, Goodbye: Never}
	resumes := writer("a resumes", "A", 20, Never)
	resumes.Mount = a
	visitor := writer("visitor", "B", 10, 15)
	idler, heir := writer("idler", "A", 10, 15), writer("heir", "B", 20, Never)
	release := []Span{{7, 8}}
	for name, c := range map[string]struct {
		History
		want string // is in a fault; if empty, there is none
	}{
		"in order":           {History{Ops: []*Op{read(a, 0, 1, 2), write(a, 1, 3, 4), read(viewer, 1, 5, 6)}}, ""},
		"lost write":         {History{Ops: []*Op{write(a, 1, 1, 2), read(viewer, 0, 3, 4)}}, "out of date"},
		"old data":           {History{Ops: []*Op{write(a, 1, 1, 2), write(a, 2, 3, 4), read(viewer, 1, 5, 6)}}, "out of date"},
		"new, then old":      {History{Ops: []*Op{write(a, 1, 1, 9), read(viewer, 1, 2, 3), read(viewer, 0, 4, 5)}}, "out of date"},
		"torn":               {History{Ops: []*Op{read(viewer, Garbage, 1, 2)}}, "nobody wrote"},
		"another block's":    {History{Ops: []*Op{write(a, 1, 1, 2), in(1, read(viewer, 1, 3, 4))}}, "nobody wrote"},
		"from the future":    {History{Ops: []*Op{read(viewer, 1, 1, 2), write(a, 1, 3, 4)}}, "came before"},
		"given up, lands":    {History{Ops: []*Op{givenUp(a, 1, 1, 2), read(viewer, 0, 3, 4), read(viewer, 1, 5, 6)}}, ""},
		"on its successor":   {History{Shared: true, Ops: []*Op{givenUp(a, 1, 1, 2), write(back, 2, 11, 12), read(viewer, 2, 13, 14), read(viewer, 1, 15, 16)}}, "out of date"},
		"on another sharer":  {History{Shared: true, Ops: []*Op{givenUp(a, 1, 1, 2), write(b, 2, 11, 12), read(viewer, 2, 13, 14), read(viewer, 1, 15, 16)}}, ""},
		"behind a read":      {History{Releases: release, Ops: []*Op{write(a, 1, 1, 2), givenUp(a, 2, 3, 4), read(b, 1, 11, 12), read(b, 1, 13, 14), in(1, write(b, 3, 15, 16)), read(b, 2, 17, 18)}}, "out of date"},
		"handover":           {History{Ops: []*Op{write(leaves, 1, 1, 2), write(b, 2, 11, 12)}}, ""},
		"return":             {History{Ops: []*Op{write(a, 1, 1, 2), write(back, 2, 11, 12)}}, ""},
		"theft":              {History{Ops: []*Op{write(a, 1, 1, 2), write(b, 2, 11, 12)}}, "no goodbye"},
		"a looker leaves":    {History{Ops: []*Op{write(a, 1, 1, 2), read(idler, 1, 11, 12), write(heir, 2, 21, 22)}}, "no goodbye"},
		"a claimant leaves":  {History{Claimants: []*Writer{idler}, Ops: []*Op{write(a, 1, 1, 2), write(heir, 2, 21, 22)}}, ""},
		"outdated read":      {History{Ops: []*Op{write(leaves, 1, 1, 2), write(early, 2, 11, 12)}}, "both wrote"},
		"past a fence":       {History{Releases: release, Ops: []*Op{write(a, 1, 1, 2), write(b, 2, 11, 12), in(1, write(a, 3, 13, 14))}}, "unit 0 acknowledged"},
		"on another unit":    {History{Ops: []*Op{write(a, 1, 1, 2), write(back, 2, 11, 12), in(2, write(a, 3, 13, 14))}}, ""},
		"past a release":     {History{Releases: release, Ops: []*Op{write(a, 1, 1, 2), write(b, 2, 11, 12), in(2, write(a, 3, 13, 14))}}, "been released"},
		"failed release":     {History{Releases: []Span{{7, Never}}, Ops: []*Op{write(a, 1, 1, 2), write(a, 3, 13, 14)}}, ""},
		"before any read":    {History{Shared: true, Ops: []*Op{givenUp(a, 1, 1, 2), write(back, 2, 11, 12), read(viewer, 1, 13, 14)}}, "later write"},
		"released claimant":  {History{Releases: release, Claimants: []*Writer{a}, Ops: []*Op{write(a, 1, 11, 12)}}, "been released"},
		"outlasts a release": {History{Releases: release, Ops: []*Op{write(a, 1, 1, 2), write(a, 2, 6, 14), read(viewer, 1, 9, 10), read(viewer, 2, 15, 16)}}, "been released"},
		"good cache":         {History{Ops: []*Op{write(a, 1, 1, 2), write(resumes, 2, 21, 22)}}, ""},
		"outdated cache":     {History{Ops: []*Op{read(a, 0, 1, 2), write(visitor, 1, 11, 12), write(resumes, 2, 21, 22)}}, "from a cache"},
		"outdated unawares":  {History{Ops: []*Op{givenUp(visitor, 1, 11, 12), read(viewer, 1, 13, 14), write(resumes, 2, 21, 22)}}, "from a cache"},
		"read-only writes":   {History{Ops: []*Op{write(viewer, 1, 1, 2)}}, "read-only"},
		"refused, lands":     {History{Ops: []*Op{givenUp(viewer, 1, 1, 2), read(a, 1, 3, 4)}}, "read-only"},
		"barred":             {History{Bars: []Bar{{"A", Span{8, Never}}}, Ops: []*Op{write(back, 1, 11, 12)}}, "barred"},
		"readmitted":         {History{Bars: []Bar{{"A", Span{8, 9}}}, Ops: []*Op{write(back, 1, 11, 12)}}, ""},
	} {
		c.UnitBlocks = 2
		if got := strings.Join(c.Check(), "\n"); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// The next writer can open a volume as soon as the log has a release, which the units hear of a moment later.
func TestPlantedHistoriesOfARelease(t *testing.T) {
	type cast struct{ old, mount, back *Writer }
	during := []Span{{5, 20}}
	for name, c := range map[string]struct {
		releases []Span
		// answered is when the old owner's handshake ended, if it was a claim.
		answered time.Duration
		ops      func(cast) []*Op
		want     string
	}{
		"a last write": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), write(w.old, 2, 11, 12), read(w.mount, 2, 13, 14)}
		}, ""},
		"a last write to another unit": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), read(w.mount, 1, 11, 12), in(2, write(w.old, 2, 13, 14))}
		}, ""},
		"to a unit that has answered": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), read(w.mount, 1, 11, 12), in(1, write(w.old, 2, 13, 14))}
		}, "from a cache"},
		"and then to another": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), read(w.mount, 1, 11, 12), write(w.old, 2, 13, 14), in(2, write(w.old, 3, 15, 16))}
		}, "from a cache"},
		"behind a read at the same time": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), read(w.mount, 1, 11, 14), write(w.old, 2, 12, 13)}
		}, "from a cache"},
		"before a read at the same time": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), read(w.mount, 2, 11, 14), write(w.old, 2, 12, 13)}
		}, ""},
		"on top of the mount's write": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), write(w.mount, 3, 11, 13), write(w.old, 2, 12, 14), read(w.mount, 2, 15, 16)}
		}, "from a cache"},
		"on top of a write that was given up": {during, 0, func(w cast) []*Op {
			return []*Op{givenUp(w.old, 1, 1, 2), read(w.mount, 1, 11, 14), write(w.old, 2, 12, 13), read(w.mount, 2, 15, 16)}
		}, "from a cache"},
		"on top of the mount's unanswered write": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), givenUp(w.mount, 3, 11, 12), read(w.old, 3, 13, 14), write(w.old, 2, 15, 16)}
		}, "from a cache"},
		"on top of what only a read had shown": {during, 0, func(w cast) []*Op {
			return []*Op{givenUp(w.old, 1, 1, 2), read(w.old, 1, 3, 4), read(w.mount, 1, 11, 14), write(w.old, 2, 12, 13)}
		}, "from a cache"},
		"a claimant that an earlier release ended": {[]Span{{2, 3}, {5, 20}}, 1, func(w cast) []*Op { return []*Op{write(w.old, 1, 11, 12)} }, "from a cache"},
		"one that lands after the release": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), givenUp(w.old, 2, 11, 12), read(w.old, 1, 21, 22), read(w.old, 2, 23, 24)}
		}, "from a cache"},
		"one that an earlier write lands on": {during, 0, func(w cast) []*Op {
			return []*Op{givenUp(w.old, 1, 1, 2), write(w.old, 2, 11, 14), read(w.mount, 2, 12, 15), read(w.old, 1, 16, 17)}
		}, "from a cache"},
		"after a release that found no owner": {[]Span{{2, 3}, {5, 20}}, 0, func(w cast) []*Op { return []*Op{write(w.old, 1, 1, 4), write(w.old, 2, 11, 12)} }, ""},
		"a release that failed":               {[]Span{{5, Never}}, 0, func(w cast) []*Op { return []*Op{write(w.old, 1, 1, 2), write(w.old, 2, 11, 12)} }, "from a cache"},
		"half of a write": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), read(w.mount, 1, 11, 12), in(1, givenUp(w.old, 2, 13, 14)), in(2, givenUp(w.old, 2, 13, 14)), in(2, read(w.mount, 2, 15, 16))}
		}, ""},
		"the wrong half": {during, 0, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 1, 2), read(w.mount, 1, 11, 12), in(1, givenUp(w.old, 2, 13, 14)), in(2, givenUp(w.old, 2, 13, 14)), in(1, read(w.mount, 2, 15, 16))}
		}, "from a cache"},
		"a first write":            {during, 0, func(w cast) []*Op { return []*Op{write(w.old, 1, 11, 12)} }, "from a cache"},
		"before the release began": {[]Span{{15, 20}}, 0, func(w cast) []*Op { return []*Op{write(w.old, 1, 1, 2), write(w.old, 2, 11, 12)} }, "from a cache"},
		"after it returned":        {[]Span{{5, 11}}, 0, func(w cast) []*Op { return []*Op{write(w.old, 1, 1, 2), write(w.old, 2, 13, 14)} }, "from a cache"},
		"a claim answered late": {during, 11, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 12, 13), write(w.mount, 2, 14, 15)}
		}, ""},
		"a late claim with no release": {nil, 11, func(w cast) []*Op {
			return []*Op{write(w.old, 1, 12, 13), write(w.mount, 2, 14, 15)}
		}, "both wrote"},
		"a late claim that outlasts it": {during, 11, func(w cast) []*Op {
			return []*Op{write(w.mount, 1, 14, 15), in(2, write(w.old, 2, 21, 22))}
		}, "both wrote"},
		"a late claim past a fence": {during, 11, func(w cast) []*Op {
			return []*Op{write(w.mount, 1, 12, 13), write(w.old, 2, 14, 15)}
		}, "from a cache"},
	} {
		w := cast{writer("old", "A", c.answered, Never), writer("mount", "B", 10, Never), writer("back", "B", 30, Never)}
		w.back.Mount = w.mount
		h := History{UnitBlocks: 2, Releases: c.releases, Ops: append(c.ops(w), write(w.back, 9, 31, 32))}
		if c.answered != 0 {
			h.Claimants = []*Writer{w.old}
		}
		if got := strings.Join(h.Check(), "\n"); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAReleaseExcusesNoCacheThatAThirdClaimHasOutdated(t *testing.T) {
	old, mount, third, back := writer("old", "A", 0, Never), writer("mount", "B", 10, Never), writer("third", "C", 14, Never), writer("back", "B", 30, Never)
	third.Asked, back.Mount = 13, mount
	h := History{UnitBlocks: 2, Releases: []Span{{5, 20}}, Claimants: []*Writer{third}, Ops: []*Op{write(old, 1, 1, 2), write(old, 2, 11, 12), write(back, 3, 31, 32)}}
	if got := strings.Join(h.Check(), "\n"); !strings.Contains(got, "from a cache") {
		t.Errorf("got %q", got)
	}
}

// linearizable tries every order.
func linearizable(ops []*Op, holds Value) bool {
	for i, o := range ops {
		mayBeFirst := !slices.ContainsFunc(ops, func(other *Op) bool { return other.OK && other.End < o.Start })
		if mayBeFirst && (o.Write || o.Value == holds) && linearizable(slices.Delete(slices.Clone(ops), i, i+1), o.Value) {
			return true
		}
	}
	return len(ops) == 0
}

func TestZonesAgreeWithTryingEveryOrder(t *testing.T) {
	random, good := rand.New(rand.NewPCG(1, 1)), 0
	const runs, size, writes = 20000, 7, 3
	for range runs {
		times, h := random.Perm(2*size), History{Shared: true, UnitBlocks: 1}
		for i := range size {
			start, end := time.Duration(min(times[2*i], times[2*i+1])), time.Duration(max(times[2*i], times[2*i+1]))
			o := read(writer("w", string(rune('A'+i)), 0, Never), Value(random.IntN(writes+1)), start, end)
			if i < writes {
				o.Write, o.Value, o.OK = true, Value(i+1), random.IntN(4) > 0
			}
			h.Ops = append(h.Ops, o)
		}
		want := linearizable(h.Ops, Zeros)
		if faults := h.Check(); want != (len(faults) == 0) {
			t.Fatalf("linearizable is %v, but the faults are %q, in %v", want, faults, h.Ops)
		} else if want {
			good++
		}
	}
	if good < runs/10 || good > runs*9/10 {
		t.Errorf("%d of %d histories were good, so one answer was hardly tried", good, runs)
	}
}
