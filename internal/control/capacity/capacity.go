// Package capacity works out whether the other racks have space for a lost one's copies.
package capacity

import (
	"maps"
	"slices"
)

// Beside names the racks of a unit's other copies, in order. The first is empty if it has only one other.
type Beside [2]string

// Loss is what a rack holds, in bytes, by where the other copies are.
type Loss map[Beside]int64

// Add counts a copy, whose unit has others in one or two racks.
func (l Loss) Add(bytes int64, one, other string) {
	l[Beside{min(one, other), max(one, other)}] += bytes
}

// Shortfall returns how many bytes would find no space. spare has the space of each rack that is left, and can take copies.
// enoughRacks is false if some copy would have nowhere to go, however small it is.
//
// A copy may go to any rack but those Beside it. By Hall's theorem, the shortfall is the most by which some copies exceed the space
// of the racks that any of them may go to. Those are all racks but the ones that are beside every one of them: none, one or two.
func (l Loss) Shortfall(spare map[string]int64) (bytes int64, enoughRacks bool) {
	barred := map[Beside]int64{} // the bytes that may go to none of these racks
	for b, held := range l {
		for _, racks := range slices.Compact([]Beside{{}, {"", b[0]}, {"", b[1]}, b}) {
			barred[racks] += held
		}
	}
	var all int64
	for freeSpace := range maps.Values(spare) {
		all += freeSpace
	}
	enoughRacks = true
	for racks, held := range barred {
		freeSpace, usable := all, len(spare)
		for _, rack := range slices.Compact(racks[:]) {
			if _, left := spare[rack]; left {
				freeSpace, usable = freeSpace-spare[rack], usable-1
			}
		}
		bytes, enoughRacks = max(bytes, held-freeSpace), enoughRacks && usable > 0
	}
	return bytes, enoughRacks
}
