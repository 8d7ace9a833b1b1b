package writers

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// A fenced write to a shared volume may be repeated under a new generation only if it has never landed: another client's write
// could lie between the two. So from level 7 a shared unit keeps the numbers of the writers that it fences, in Table.Fenced.
// Nothing of theirs lands after the fence, so those numbers are final.
//
// In that table, Horizon is the highest generation that may have been forgotten. So one above it that is not listed has never
// written to the unit. A writer's LastUsed is the horizon of the fence that shut it out.

// Fenced has the writers of the last fence, and earlier ones up to fencedKept in all. Together they have at most numbersKept numbers.
const fencedKept, numbersKept = 256, 2 * Window

// BehindKeeping is Behind, but moves the numbers to Fenced. It is deterministic, as Record is.
func (t *Table) BehindKeeping(f *cluster.Fence) Table {
	c := t.Behind(f)
	c.Fenced = &Table{Horizon: t.Horizon, Writers: map[cluster.Generation]*Writer{}}
	if t.Fenced != nil {
		c.Fenced.Horizon = t.Fenced.Horizon
		maps.Copy(c.Fenced.Writers, t.Fenced.Writers)
	}
	latest := 0
	for g, w := range t.Writers {
		if f.Refuses(g) {
			kept := w.clone()
			kept.LastUsed = uint64(c.Horizon)
			c.Fenced.Writers[g] = kept
			latest++
		}
	}
	c.Fenced.keepLatest(max(latest, fencedKept))
	return c
}

func (t *Table) keepLatest(most int) {
	latestFirst := slices.SortedFunc(maps.Keys(t.Writers), func(a, b cluster.Generation) int {
		return cmp.Or(cmp.Compare(t.Writers[b].LastUsed, t.Writers[a].LastUsed), cmp.Compare(b, a))
	})
	numbers := 0
	for i, g := range latestFirst {
		numbers += len(t.Writers[g].Applied)
		if i >= most || numbers > numbersKept {
			delete(t.Writers, g)
			t.Horizon = max(t.Horizon, g)
		}
	}
}

// Fate is what has become of a write that a table calls Displaced.
type Fate uint8

// The fates. A write that has landed in part has an Unknown one.
const (
	Unknown Fate = iota
	Landed
	NeverLanded
)

// Fate looks up a write that takes so many numbers, of which its stamp has the last.
func (t *Table) Fate(s Stamp, numbers uint64) Fate {
	if t.Fenced == nil || t.Rule(s) != Displaced || numbers > s.Seq-s.LowWater+1 {
		return Unknown
	}
	if t.Fenced.Rule(s) == Duplicate {
		return Landed
	}
	for range numbers {
		if t.Fenced.Rule(s) != Fresh {
			return Unknown
		}
		s.Seq--
	}
	return NeverLanded
}
