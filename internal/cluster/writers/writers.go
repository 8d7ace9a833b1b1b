// Package writers decides whether a numbered write may take effect on a unit.
//
// A writer numbers its writes to each unit from 1, and sends with each the
// lowest number that it still waits for. A unit's Table is stored and
// replicated in the same atomic step as each write, so whichever copy is
// primary later gives the same answers:
//
//   - A write that is re-sent, by any route, is found in the table and takes
//     effect once.
//   - Another write with the same number has another mark, and is refused. It comes
//     from a writer that was reverted to an earlier state of its memory.
//   - A write that was given up is below the low-water mark that any later write
//     carries, so it cannot land on top of one.
//   - A write from an older generation cannot land on top of a newer one's,
//     unless the volume is shared.
//   - A write that a fence shuts out cannot land once the table is Behind it.
package writers

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// MaxShared is how many writers a shared volume may have at once.
const MaxShared = 4096

// Window bounds how far a write's number may be above its low-water mark, and with that
// the numbers that a Table keeps for one writer.
const Window = 1 << 14

// MaxGeneration is far above any that a log issues, and far below an overflow.
const MaxGeneration = 1 << 62

// Overtakable reports whether a log's counter may go past a generation that is
// found on a disk. A higher one was made up, and would leave too few to issue.
func Overtakable(g cluster.Generation) bool { return g < MaxGeneration/2 }

// Stamp identifies a write. The zero Stamp belongs to no writer.
type Stamp struct {
	Generation cluster.Generation
	Seq        uint64
	// LowWater is at most Seq, and less than Window below it. All lower numbers were answered or given up.
	LowWater uint64
	// Mark tells the write from others with its number. The writer sets it with the number, so every repeat has the same.
	Mark   uint32
	Shared bool
}

// Valid reports whether a write may carry the stamp.
func (s Stamp) Valid() bool {
	return s.Generation != 0 && s.Generation < MaxGeneration && s.LowWater <= s.Seq && s.Seq-s.LowWater < Window
}

// Ruling is a Table's answer about a write.
type Ruling uint8

// The rulings.
const (
	Fresh Ruling = iota
	Duplicate
	// Superseded: the number is spent, and not by this write as far as the table knows. Its writer cannot be waiting for it.
	Superseded
	Displaced
)

// Table is one unit's writers. The zero Table is empty. Its fields are
// exported for encoding only, and are part of the disk and wire formats.
type Table struct {
	// Horizon displaces the generations at or below it that are not in Writers.
	Horizon cluster.Generation
	Clock   uint64
	Writers map[cluster.Generation]*Writer
	// Written is the highest generation of a write, or of the Horizon at a write. A fence alone does not raise it. No ruling depends on it.
	Written cluster.Generation `cbor:",omitempty"`
	// Fenced, if set, has the numbers of writers that fences have shut out. It is never changed, only replaced. See fenced.go.
	Fenced *Table `cbor:",omitempty"`
}

// Writer is what a Table knows of one generation.
type Writer struct {
	LowWater uint64   `cbor:"Floor"`
	Applied  []uint64 // sorted; none below LowWater
	LastUsed uint64
	// Marks has the mark of each of Applied, or is empty if all are zero, as those of an earlier release are.
	Marks []uint32 `cbor:",omitempty"`
}

func (w *Writer) clone() *Writer {
	return &Writer{LowWater: w.LowWater, Applied: slices.Clone(w.Applied), LastUsed: w.LastUsed, Marks: slices.Clone(w.Marks)}
}

func (w *Writer) mark(at int) uint32 {
	if len(w.Marks) == 0 {
		return 0
	}
	return w.Marks[at]
}

// Rule says what to do with a write.
func (t *Table) Rule(s Stamp) Ruling {
	w := t.Writers[s.Generation]
	switch {
	case w == nil && s.Generation <= t.Horizon:
		return Displaced
	case w == nil:
		return Fresh
	case s.Seq < w.LowWater:
		return Superseded
	}
	switch at, found := slices.BinarySearch(w.Applied, s.Seq); {
	case !found:
		return Fresh
	case w.mark(at) != s.Mark:
		return Superseded
	}
	return Duplicate
}

// Record notes that a Fresh write took effect. It is deterministic, so copies
// that record the same writes in the same order hold equal tables.
func (t *Table) Record(s Stamp) {
	if s.Generation == 0 {
		return
	}
	w := t.Writers[s.Generation]
	if w == nil {
		w = t.admit(s)
	}
	t.Written = max(t.Written, t.Horizon, s.Generation)
	t.Clock++
	w.LastUsed = t.Clock
	w.LowWater = max(w.LowWater, s.LowWater)
	passed, _ := slices.BinarySearch(w.Applied, w.LowWater)
	w.Applied, w.Marks = slices.Delete(w.Applied, 0, passed), slices.Delete(w.Marks, 0, min(passed, len(w.Marks)))
	at, found := slices.BinarySearch(w.Applied, s.Seq)
	if found {
		return
	}
	if s.Mark != 0 && len(w.Marks) == 0 {
		w.Marks = append(w.Marks, make([]uint32, len(w.Applied))...)
	}
	if s.Mark != 0 || len(w.Marks) > 0 {
		w.Marks = slices.Insert(w.Marks, at, s.Mark)
	}
	w.Applied = slices.Insert(w.Applied, at, s.Seq)
}

func (t *Table) admit(s Stamp) *Writer {
	if !s.Shared {
		t.Writers, t.Horizon, t.Fenced = nil, s.Generation-1, nil
	}
	if len(t.Writers) >= MaxShared { // no primary orders such a write, but a journal from before there were fences may hold one
		idlest := slices.MinFunc(slices.Collect(maps.Keys(t.Writers)), func(a, b cluster.Generation) int {
			return int(t.Writers[a].LastUsed - t.Writers[b].LastUsed)
		})
		delete(t.Writers, idlest)
		t.Horizon, t.Fenced = max(t.Horizon, idlest), nil
	}
	if t.Writers == nil {
		t.Writers = map[cluster.Generation]*Writer{}
	}
	w := &Writer{}
	t.Writers[s.Generation] = w
	return w
}

// Crowds reports whether a generation is new to a table that has no room for it.
func (t *Table) Crowds(g cluster.Generation) bool {
	return len(t.Writers) >= MaxShared && t.Writers[g] == nil
}

// Behind returns a copy of the table that refuses the writers that a fence
// shuts out, and has forgotten their numbers.
func (t *Table) Behind(f *cluster.Fence) Table {
	c := t.Clone()
	c.Fenced = nil
	maps.DeleteFunc(c.Writers, func(g cluster.Generation, _ *Writer) bool { return f.Refuses(g) })
	for _, g := range f.Spared {
		if g > c.Horizon && c.Writers[g] == nil {
			if c.Writers == nil {
				c.Writers = map[cluster.Generation]*Writer{}
			}
			c.Writers[g] = &Writer{}
		}
	}
	c.Horizon = max(c.Horizon, f.Horizon)
	return c
}

// Highest returns the highest generation that the table has known.
func (t *Table) Highest() cluster.Generation {
	highest := t.Horizon
	for g := range t.Writers {
		highest = max(highest, g)
	}
	return highest
}

// Clone returns a copy that shares nothing with t that can change.
func (t *Table) Clone() Table {
	c := Table{Horizon: t.Horizon, Clock: t.Clock, Writers: maps.Clone(t.Writers), Written: t.Written, Fenced: t.Fenced}
	for g, w := range c.Writers {
		c.Writers[g] = w.clone()
	}
	return c
}

// Valid reports whether a decoded table is well formed.
func (t *Table) Valid() bool {
	for _, w := range t.Writers {
		if w == nil || !slices.IsSorted(w.Applied) || len(w.Marks) != 0 && len(w.Marks) != len(w.Applied) {
			return false
		}
	}
	if t.Fenced != nil && (t.Fenced.Fenced != nil || !t.Fenced.Valid()) {
		return false
	}
	return len(t.Writers) <= 2*MaxShared // those that a fence spares, and those that came after it
}
