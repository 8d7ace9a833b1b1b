package store

import "slices"

// trimmedLater returns, for each record of a replay, the blocks that a later one turns into holes in the same slot.
//
// The replay need not write those. The later record is durable, what a hole contains is never read, and whatever fills
// the hole again brings its own data and checksums. Nor should it, since another program may have their room by now.
func trimmedLater(replayed []effect) []Mask {
	trimmed, holes := make([]Mask, len(replayed)), map[slot]Mask{}
	for n, e := range slices.Backward(replayed) {
		if !e.present {
			continue
		}
		for home, blocks := range homes(e.place, e.split, fullMask) {
			trimmed[n] = trimmed[n].Or(holes[home.slot].And(blocks))
			holes[home.slot] = holes[home.slot].Or(e.holes.And(blocks))
		}
	}
	return trimmed
}
