package capacity

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// unplaced matches single bytes to single places, by augmenting paths.
func unplaced(l Loss, spare map[string]int64) (left int64) {
	var places []string
	for rack, freeSpace := range spare {
		places = append(places, slices.Repeat([]string{rack}, int(freeSpace))...)
	}
	holds := make([]*Beside, len(places))
	var place func(b *Beside, tried []bool) bool
	place = func(b *Beside, tried []bool) bool {
		for i, rack := range places {
			if tried[i] || slices.Contains(b[:], rack) {
				continue
			}
			tried[i] = true
			if holds[i] == nil || place(holds[i], tried) {
				holds[i] = b
				return true
			}
		}
		return false
	}
	for b, bytes := range l {
		for range bytes {
			if !place(&b, make([]bool, len(places))) {
				left++
			}
		}
	}
	return left
}

func TestTheShortfallIsWhatTheBestPlacementLeaves(t *testing.T) {
	random, racks := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c", "d", ""}
	for range 2000 {
		l, spare := Loss{}, map[string]int64{}
		for _, rack := range racks[:1+random.IntN(4)] {
			spare[rack] = random.Int64N(9)
		}
		for range random.IntN(6) {
			l.Add(random.Int64N(6), racks[random.IntN(4)], racks[random.IntN(5)])
		}
		if got, _ := l.Shortfall(spare); got != unplaced(l, spare) {
			t.Fatalf("%v into %v leaves %d, not %d", l, spare, unplaced(l, spare), got)
		}
	}
}

func TestEvenAnEmptyCopyNeedsARack(t *testing.T) {
	l := Loss{}
	l.Add(0, "a", "")
	if _, enough := l.Shortfall(map[string]int64{"a": 100}); enough {
		t.Error("the other copy's rack was enough")
	}
	if _, enough := l.Shortfall(map[string]int64{"a": 100, "b": 0}); !enough {
		t.Error("a third rack was not enough")
	}
}
