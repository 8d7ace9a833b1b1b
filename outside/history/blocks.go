package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A register whose writes all differ is linearizable if no read ends before its
// write starts, and these zones do not clash (Gibbons and Korach, 1997).
//
// Take a write and the reads of its value. If one of them ends before another
// starts, the block holds that value for the whole stretch between. Two such
// stretches may not overlap. Otherwise they all share a stretch, and the block holds
// the value at some instant of it, so it may not lie inside one of the first kind.
type zone struct {
	firstEnd, lastStart time.Duration
	first, last         *Op
}

func (z *zone) add(o *Op, end time.Duration) {
	if z.first == nil || end < z.firstEnd {
		z.first, z.firstEnd = o, end
	}
	if z.last == nil || o.Start > z.lastStart {
		z.last, z.lastStart = o, o.Start
	}
}

func (z *zone) holdsThroughout() bool { return z.firstEnd < z.lastStart }

func (h *History) checkBlocks(owners map[*Writer]*tenure) (faults []string) {
	blocks := map[int64][]*Op{}
	for _, o := range h.Ops {
		blocks[o.Block] = append(blocks[o.Block], o)
	}
	for _, block := range slices.Sorted(maps.Keys(blocks)) {
		if fault := h.checkBlock(blocks[block], owners); fault != "" {
			faults = append(faults, fmt.Sprintf("block %d: %s", block, fault))
		}
	}
	return faults
}

func (h *History) checkBlock(ops []*Op, owners map[*Writer]*tenure) string {
	creation := &Op{By: &Writer{Name: "the new volume"}, Write: true, OK: true, Start: -2, End: -1}
	writes, zones := map[Value]*Op{Zeros: creation}, map[Value]*zone{}
	zoneOf := func(w *Op) *zone {
		if zones[w.Value] == nil {
			zones[w.Value] = &zone{}
			zones[w.Value].add(w, h.landsBy(w, ops, owners))
		}
		return zones[w.Value]
	}
	zoneOf(creation)
	for _, o := range ops {
		if o.Write {
			if writes[o.Value] = o; o.OK { // one that failed counts only if it is read
				zoneOf(o)
			}
		}
	}
	for _, o := range ops {
		switch w := writes[o.Value]; {
		case o.Write:
		case w == nil:
			return fmt.Sprintf("%s read at %.3f s what nobody wrote there", o.By.Name, o.End.Seconds())
		case o.End < w.Start:
			return fmt.Sprintf("%v came before %v", o, w)
		case w.By.ReadOnly:
			return fmt.Sprintf("%v took effect through a read-only export", w)
		default:
			zoneOf(w).add(o, o.End)
		}
	}
	return clash(slices.Collect(maps.Values(zones)))
}

func clash(zones []*zone) string {
	slices.SortFunc(zones, func(a, b *zone) int { return cmp.Compare(a.firstEnd, b.firstEnd) })
	held := slices.DeleteFunc(slices.Clone(zones), func(z *zone) bool { return !z.holdsThroughout() })
	describe := func(outer, z *zone) string {
		return fmt.Sprintf("%v is out of date: %v came after %v", outer.last, z.last, outer.first)
	}
	for i := 1; i < len(held); i++ {
		if held[i].firstEnd < held[i-1].lastStart {
			return describe(held[i-1], held[i])
		}
	}
	for _, z := range zones {
		after, _ := slices.BinarySearchFunc(held, z.lastStart, func(o *zone, t time.Duration) int { return cmp.Compare(o.firstEnd, t) })
		if !z.holdsThroughout() && after > 0 && z.firstEnd < held[after-1].lastStart {
			return describe(held[after-1], z)
		}
	}
	return ""
}

// landsBy returns the time by which a write has taken effect, if it ever does.
// One that was not acknowledged comes before its client's later writes to the
// block, and before every answer to a writer that has taken over from its own.
func (h *History) landsBy(w *Op, ops []*Op, owners map[*Writer]*tenure) time.Duration {
	if w.OK {
		return w.End
	}
	by := Never
	for _, o := range ops {
		carriesOn := o.Write && o.By.Client == w.By.Client && o.Start > w.End
		if o.OK && (carriesOn || !h.Shared && succeeds(o.By, w.By, owners)) {
			by = min(by, o.End)
		}
	}
	return by
}
