package cluster

import "iter"

// MaxStripeWidth bounds the units of a group, and so the pieces of one trim or block status there.
const MaxStripeWidth = 64

// Stripe deals a volume's bytes over groups of Width units: each unit gets Run bytes, and then the next has its turn.
// The next group begins when one is full. With the zero Stripe, each unit is one range of the volume.
type Stripe struct {
	Run   int64 `cbor:",omitempty"` // a multiple of ChunkSize that divides the unit size
	Width int   `cbor:",omitempty"`
}

// Layout maps a volume's bytes to its units. It does not depend on the volume's size, so growth moves no byte.
// A unit has its bytes in the volume's order, with no gaps. So a range of the volume is one range in each unit,
// and a chunk of a unit is one range of the volume.
type Layout struct {
	UnitSize int64
	Stripe
}

// Layout returns the volume's layout, which never changes once it is known.
func (v *Volume) Layout() Layout { return Layout{v.UnitSize, v.Stripe} }

// Valid reports whether a volume may have the layout. The other methods need that.
func (l Layout) Valid() bool {
	sized := l.UnitSize > 0 && l.UnitSize <= MaxUnitSize && l.UnitSize%BlockSize == 0
	wholeRuns := l.Run > 0 && l.Run%ChunkSize == 0 && l.UnitSize%l.Run == 0
	return sized && (l.Stripe == Stripe{} || wholeRuns && l.Width > 1 && l.Width <= MaxStripeWidth)
}

// shape treats a volume without stripes as one whose groups have one unit, of one run.
func (l Layout) shape() (run, width int64) {
	if l.Run == 0 {
		return l.UnitSize, 1
	}
	return l.Run, int64(l.Width)
}

// GroupSize returns the bytes of a full group.
func (l Layout) GroupSize() int64 {
	_, width := l.shape()
	return width * l.UnitSize
}

// Group returns the first unit of a unit's group, and of the next group.
func (l Layout) Group(unit int) (first, end int) {
	width := max(l.Width, 1)
	first = unit - unit%width
	return first, first + width
}

// Extent is a range of one unit.
type Extent struct {
	Unit           int
	Offset, Length int64
}

// Locate returns where a byte of the volume is, with the rest of its run.
func (l Layout) Locate(offset int64) Extent {
	run, width := l.shape()
	group, inGroup := offset/l.GroupSize(), offset%l.GroupSize()
	turn, inRun := inGroup/run, inGroup%run
	return Extent{Unit: int(group*width + turn%width), Offset: turn/width*run + inRun, Length: run - inRun}
}

// VolumeOffset is the inverse of Locate.
func (l Layout) VolumeOffset(unit int, offset int64) int64 {
	run, width := l.shape()
	group, place := int64(unit)/width, int64(unit)%width
	return group*l.GroupSize() + (offset/run*width+place)*run + offset%run
}

// Below returns how many of a unit's bytes come before an offset of the volume.
// For the volume's size, that is how much of the unit is in use.
func (l Layout) Below(unit int, offset int64) int64 {
	run, width := l.shape()
	past := max(offset-l.VolumeOffset(unit, 0), 0)
	return min(past/(run*width)*run+min(past%(run*width), run), l.UnitSize)
}

// Units returns how many units a volume of this size reaches.
func (l Layout) Units(size int64) int {
	run, width := l.shape()
	begun := (size%l.GroupSize() + run - 1) / run
	return int(size/l.GroupSize()*width + min(begun, width))
}

// Extents yields each unit's part of a range of the volume, in the order of their first bytes.
func (l Layout) Extents(offset, length int64) iter.Seq[Extent] {
	return func(yield func(Extent) bool) {
		_, width := l.shape()
		for at, end := offset, offset+length; at < end; {
			groupEnd := min(at-at%l.GroupSize()+l.GroupSize(), end)
			for turns := width; turns > 0 && at < groupEnd; turns-- {
				e := l.Locate(at)
				at += e.Length
				e.Length = l.Below(e.Unit, end) - e.Offset
				if !yield(e) {
					return
				}
			}
			at = groupEnd
		}
	}
}
