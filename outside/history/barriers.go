package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// barrier is a promise that some writes to a unit all took effect before some other requests to it.
//
// That holds exactly if some moment lies after all of the first and before all of the second. Given that moment, the
// barrier only shortens their intervals, and each block can again be judged alone. Only the moment's place among the
// ends of the unit's intervals matters. So trying each such place, for each barrier, misses no order and allows no wrong one.
type barrier struct {
	earlier, later []*effect
	// broken says which promise it is.
	broken string
}

// deadline returns a stand-in for a request at one time, so that a barrier can say "before then".
func deadline(at time.Duration) []*effect {
	return []*effect{newEffect(&Op{By: &Writer{}, Block: noBlock, Start: at, End: at}, at)}
}

const noBlock = -1

// unit is what took effect in one unit, and the barriers that its times alone do not satisfy.
type unit struct {
	index    int64
	blocks   map[int64][]*effect
	by       map[*Writer][]*effect // in the order of their starts
	writes   map[*Writer][]*effect
	barriers []barrier
}

func (h *History) unitOf(block int64) int64 {
	if run := block / h.UnitBlocks; run < int64(len(h.Runs)) {
		return h.Runs[run]
	}
	return block / h.UnitBlocks
}

func (h *History) units(blocks map[int64][]*effect) (units []*unit) {
	byUnit := func(a, b int64) int { return cmp.Or(cmp.Compare(h.unitOf(a), h.unitOf(b)), cmp.Compare(a, b)) }
	for _, block := range slices.SortedFunc(maps.Keys(blocks), byUnit) {
		if index := h.unitOf(block); len(units) == 0 || units[len(units)-1].index != index {
			units = append(units, &unit{index: index, blocks: map[int64][]*effect{}, by: map[*Writer][]*effect{}, writes: map[*Writer][]*effect{}})
		}
		u := units[len(units)-1]
		u.blocks[block] = blocks[block]
		for _, e := range blocks[block] {
			u.by[e.By] = append(u.by[e.By], e)
			if e.Write {
				u.writes[e.By] = append(u.writes[e.By], e)
			}
		}
	}
	for _, u := range units {
		for _, effects := range u.by {
			slices.SortFunc(effects, byFrom)
		}
	}
	return units
}

func (u *unit) effectsOf(writers []*Writer) (lists [][]*effect) {
	for _, w := range writers {
		lists = append(lists, u.by[w])
	}
	return lists
}

func byFrom(a, b *effect) int { return cmp.Compare(a.from, b.from) }
func byTo(a, b *effect) int   { return cmp.Compare(a.to, b.to) }

// require adds a barrier. Each list of later effects is in the order of their starts. What cannot be out of order is left out.
func (u *unit) require(broken string, earlier []*effect, later ...[]*effect) {
	if len(earlier) == 0 {
		return
	}
	b, lastEnd := barrier{broken: broken}, slices.MaxFunc(earlier, byTo).to
	for _, effects := range later {
		n, _ := slices.BinarySearchFunc(effects, lastEnd, func(e *effect, t moment) int { return cmp.Compare(e.from, t) })
		b.later = append(b.later, effects[:n]...)
	}
	if len(b.later) == 0 {
		return
	}
	firstStart := slices.MinFunc(b.later, byFrom).from
	b.earlier = slices.DeleteFunc(slices.Clone(earlier), func(e *effect) bool { return e.to < firstStart })
	u.barriers = append(u.barriers, b)
}

// check returns the blocks that are not linearizable. If all are, it returns the barriers that no order keeps.
func (u *unit) check() (faults []string) {
	for _, block := range slices.Sorted(maps.Keys(u.blocks)) {
		if fault := clash(u.blocks[block]); fault != "" {
			faults = append(faults, fmt.Sprintf("block %d: %s", block, fault))
		}
	}
	if len(faults) > 0 {
		return faults
	}
	for _, b := range u.barriers {
		if fault := u.place([]barrier{b}); fault != "" {
			faults = append(faults, fault)
		}
	}
	if len(faults) > 0 {
		return faults
	}
	// Barriers that bear on each other are close in time, so in this order a wrong place is soon taken back.
	slices.SortFunc(u.barriers, func(a, b barrier) int { return byTo(slices.MinFunc(a.later, byTo), slices.MinFunc(b.later, byTo)) })
	if fault := u.place(u.barriers); fault != "" {
		faults = append(faults, "given the unit's other promises, "+fault)
	}
	return faults
}

// place looks for a moment for each barrier. If there is none, it says what is wrong with the first that it tried.
func (u *unit) place(barriers []barrier) (fault string) {
	if len(barriers) == 0 {
		return ""
	}
	b := barriers[0]
	lastToStart, firstToEnd := slices.MaxFunc(b.earlier, byFrom), slices.MinFunc(b.later, byTo)
	if firstToEnd.to <= lastToStart.from {
		if firstToEnd.Block == noBlock {
			return fmt.Sprintf("%s: unit %d took %v", b.broken, u.index, lastToStart)
		}
		return fmt.Sprintf("%s: unit %d acknowledged %v after %v", b.broken, u.index, lastToStart, firstToEnd)
	}
	// Before the first later start, or after the last earlier end, a moment only asks more than one at that edge.
	from := max(lastToStart.from, slices.MinFunc(b.later, byFrom).from)
	to := min(firstToEnd.to, slices.MaxFunc(b.earlier, byTo).to)
	if to <= from { // other barriers have put these in order
		return u.place(barriers[1:])
	}
	// Nothing else depends on a deadline's stand-in, so its last moment is the best. Any other would use up room.
	places := []moment{to}
	if firstToEnd.Block != noBlock {
		places = u.placesBetween(from, to)
	}
	for _, at := range places {
		undo := b.cutAt(at)
		failure := u.clashAt(b)
		if failure == "" {
			failure = u.place(barriers[1:])
		}
		undo()
		if failure == "" {
			return ""
		}
		fault = cmp.Or(fault, failure)
	}
	return cmp.Or(fault, b.broken+": undecided, since the check has no room left between two moments")
}

// placesBetween returns a moment in each gap between the ends of the unit's intervals.
func (u *unit) placesBetween(from, to moment) (places []moment) {
	ends := []moment{from, to}
	for _, effects := range u.blocks {
		for _, e := range effects {
			for _, end := range [...]moment{e.from, e.to} {
				if from < end && end < to {
					ends = append(ends, end)
				}
			}
		}
	}
	slices.Sort(ends)
	for i := 1; i < len(ends); i++ {
		if gap := ends[i] - ends[i-1]; gap > 2 { // a cut leaves a gap of one, where nothing fits
			places = append(places, ends[i-1]+gap/2)
		}
	}
	return places
}

// cutAt ends the earlier intervals at a moment, and starts the later ones after it.
func (b barrier) cutAt(at moment) (undo func()) {
	all := slices.Concat(b.earlier, b.later)
	saved := make([]effect, len(all))
	for i, e := range all {
		saved[i] = *e
	}
	for _, e := range b.earlier {
		e.to = min(e.to, at)
	}
	for _, e := range b.later {
		e.from = max(e.from, at+1)
	}
	return func() {
		for i, e := range all {
			*e = saved[i]
		}
	}
}

// clashAt judges the blocks that a barrier touches.
func (u *unit) clashAt(b barrier) string {
	judged := map[int64]bool{noBlock: true}
	for _, e := range slices.Concat(b.earlier, b.later) {
		if judged[e.Block] {
			continue
		}
		judged[e.Block] = true
		if fault := clash(u.blocks[e.Block]); fault != "" {
			return fmt.Sprintf("%s: block %d: %s", b.broken, e.Block, fault)
		}
	}
	return ""
}
