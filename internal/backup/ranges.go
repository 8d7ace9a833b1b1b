package backup

import (
	"cmp"
	"slices"
	"sort"
)

// Range is some bytes of a volume.
type Range struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

func (r Range) end() int64 { return r.Offset + r.Length }

// Ranges are in order, and no two touch.
type Ranges []Range

// Append adds a range that begins no earlier than the last.
func (rs Ranges) Append(r Range) Ranges {
	last := len(rs) - 1
	if last < 0 || rs[last].end() < r.Offset {
		return append(rs, r)
	}
	rs[last].Length = max(rs[last].end(), r.end()) - rs[last].Offset
	return rs
}

// union reorders its argument.
func union(list []Range) (all Ranges) {
	slices.SortFunc(list, func(a, b Range) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, r := range list {
		all = all.Append(r)
	}
	return all
}

func (rs Ranges) bytes() (n int64) {
	for _, r := range rs {
		n += r.Length
	}
	return n
}

func (rs Ranges) without(cuts Ranges) (left Ranges) {
	for _, r := range rs {
		from := r.Offset
		i := sort.Search(len(cuts), func(i int) bool { return cuts[i].end() > from })
		for ; i < len(cuts) && cuts[i].Offset < r.end(); i++ {
			if cuts[i].Offset > from {
				left = append(left, Range{from, cuts[i].Offset - from})
			}
			from = cuts[i].end()
		}
		if from < r.end() {
			left = append(left, Range{from, r.end() - from})
		}
	}
	return left
}

// packs lays the ranges end to end, in packs that have no names yet.
func (rs Ranges) packs() (all []pack) {
	for _, r := range rs {
		for r.Length > 0 {
			if len(all) == 0 || all[len(all)-1].Size == packSize {
				all = append(all, pack{})
			}
			p := &all[len(all)-1]
			n := min(r.Length, packSize-p.Size)
			p.add(Range{r.Offset, n})
			r = Range{r.Offset + n, r.Length - n}
		}
	}
	return all
}

// add puts a range at the pack's end.
func (p *pack) add(r Range) {
	last := len(p.Extents) - 1
	if last >= 0 && p.Extents[last].end() == r.Offset {
		p.Extents[last].Length += r.Length
	} else {
		p.Extents = append(p.Extents, extent{r, p.Size})
	}
	p.Size += r.Length
}

// without returns the same object, with only the extents that lie outside some ranges.
func (p pack) without(cuts Ranges) pack {
	left := pack{Name: p.Name, Size: p.Size, Plain: p.Plain}
	for _, e := range p.Extents {
		for _, r := range (Ranges{e.Range}).without(cuts) {
			left.Extents = append(left.Extents, extent{r, e.At + r.Offset - e.Offset})
		}
	}
	return left
}
