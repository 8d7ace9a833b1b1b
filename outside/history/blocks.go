package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// moment is a time, scaled so that there is room between any two recorded ones.
type moment int64

const momentsInATick = 1 << 16

// effect is a request that certainly took effect, and the moments between which it did.
type effect struct {
	*Op
	from, to moment
}

// newEffect makes requests whose times are equal overlap.
func newEffect(o *Op, end time.Duration) *effect {
	return &effect{o, moment(o.Start) * momentsInATick, moment(end)*momentsInATick + momentsInATick/2}
}

// effects returns each block's reads, and its writes that were acknowledged or read. Any other write can be taken never
// to have landed. A block with a read that no write explains gets a fault instead.
func (h *History) effects() (blocks map[int64][]*effect, faults []string) {
	ops := map[int64][]*Op{}
	for _, o := range h.Ops {
		ops[o.Block] = append(ops[o.Block], o)
	}
	blocks = map[int64][]*effect{}
	for _, block := range slices.Sorted(maps.Keys(ops)) {
		effects, fault := effectsOf(ops[block])
		if fault != "" {
			faults = append(faults, fmt.Sprintf("block %d: %s", block, fault))
		}
		blocks[block] = effects
	}
	return blocks, faults
}

func effectsOf(ops []*Op) (effects []*effect, fault string) {
	writes, shown := map[Value]*Op{}, map[Value]time.Duration{}
	show := func(o *Op) {
		if at, known := shown[o.Value]; !known || o.End < at {
			shown[o.Value] = o.End
		}
	}
	for _, o := range ops {
		if o.Write {
			writes[o.Value] = o
		}
	}
	for _, o := range ops {
		switch w := writes[o.Value]; {
		case o.Write && !o.OK:
		case o.Write || o.Value == Zeros:
			show(o)
		case w == nil:
			return nil, fmt.Sprintf("%s read at %.3f s what nobody wrote there", o.By.Name, o.End.Seconds())
		case o.End < w.Start:
			return nil, fmt.Sprintf("%v came before %v", o, w)
		case w.By.ReadOnly:
			return nil, fmt.Sprintf("%v took effect through a read-only export", w)
		default:
			show(o)
		}
	}
	for _, o := range ops {
		if !o.Write {
			effects = append(effects, newEffect(o, o.End))
		} else if by, landed := shown[o.Value]; landed {
			effects = append(effects, newEffect(o, by))
		}
	}
	return effects, ""
}

// A register whose writes all differ is linearizable if no read ends before its
// write starts, and these zones do not clash (Gibbons and Korach, 1997).
//
// Take a write and the reads of its value. If one of them ends before another
// starts, the block holds that value for the whole stretch between. Two such
// stretches may not overlap. Otherwise they all share a stretch, and the block holds
// the value at some instant of it, so it may not lie inside one of the first kind.
type zone struct {
	write       *effect
	first, last *effect // the first to end, and the last to start
}

func (z *zone) add(e *effect) {
	if e.Write {
		z.write = e
	}
	if e.to < z.first.to {
		z.first = e
	}
	if e.from > z.last.from {
		z.last = e
	}
}

func (z *zone) holdsThroughout() bool { return z.first.to < z.last.from }

var creation = newEffect(&Op{By: &Writer{Name: "the new volume"}, Write: true, OK: true, Start: -2, End: -1}, -1)

// clash says why one block's effects are not linearizable, or returns "".
func clash(effects []*effect) string {
	zones := []*zone{{creation, creation, creation}}
	byValue := map[Value]*zone{Zeros: zones[0]}
	for _, e := range effects {
		if byValue[e.Value] == nil {
			byValue[e.Value] = &zone{first: e, last: e}
			zones = append(zones, byValue[e.Value])
		}
		byValue[e.Value].add(e)
	}
	for _, z := range zones {
		if z.first.to < z.write.from {
			return fmt.Sprintf("%v came before %v", z.first, z.write)
		}
	}

	slices.SortFunc(zones, func(a, b *zone) int { return cmp.Compare(a.first.to, b.first.to) })
	held := slices.DeleteFunc(slices.Clone(zones), func(z *zone) bool { return !z.holdsThroughout() })
	describe := func(outer, z *zone) string {
		return fmt.Sprintf("%v is out of date: %v came after %v", outer.last, z.last, outer.first)
	}
	for i := 1; i < len(held); i++ {
		if held[i].first.to < held[i-1].last.from {
			return describe(held[i-1], held[i])
		}
	}
	for _, z := range zones {
		after, _ := slices.BinarySearchFunc(held, z.last.from, func(o *zone, t moment) int { return cmp.Compare(o.first.to, t) })
		if !z.holdsThroughout() && after > 0 && z.first.to < held[after-1].last.from {
			return describe(held[after-1], z)
		}
	}
	return ""
}
