package placement

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Machines hiccup all day. A unit drops such a copy at once, and counts it again as it wakes.
// Two copies, or one and a deputy, take its writes meanwhile, so people are told of the drop only if it lasts.

// briefDrop is the longest that such a copy is out.
const briefDrop = 2 * time.Second

// dropsLateCopy reports whether a decision only drops copies that were late, under no verdict, and leaves two disks for the writes.
func (d *Decision) dropsLateCopy() bool {
	return d.Action == ActionDrop && d.Fact.Kind != fact.Relieved && d.Verdict == "" && !d.Fact.On
}

func (d *Decision) countsThirdCopy() bool {
	return d.Fact.Kind == fact.SpareRejoined || d.Fact.Kind == fact.DeputyEnded
}

// JustDropped reports whether a unit has only just dropped a late copy, which will most likely count again in a moment.
func (s *State) JustDropped(u *Unit, now time.Time) bool {
	d := s.Decision(u.Epoch)
	return d != nil && d.dropsLateCopy() && d.Time().After(now.Add(-briefDrop))
}

// CountJustDropped counts those units, among the TwoOfThree.
func (s *State) CountJustDropped(now time.Time) (n int) {
	for u := range s.EachBehind() {
		if s.TwoOfThree(u) && s.JustDropped(u, now) {
			n++
		}
	}
	return n
}

// LastingDecisions is Decisions without the drops that were all undone in a moment, and the rejoins that only undid such drops.
func (s *State) LastingDecisions(after cluster.Epoch) []*Decision {
	decisions := s.Decisions(after)
	// undone counts each decision's units for which it is half of such a pair.
	undone, lastDrop := map[*Decision]int{}, map[cluster.UnitID]*Decision{}
	for _, d := range decisions {
		for _, touched := range d.Units {
			drop := lastDrop[touched.Unit]
			delete(lastDrop, touched.Unit)
			if d.dropsLateCopy() {
				lastDrop[touched.Unit] = d
			} else if drop != nil && d.countsThirdCopy() && d.Time().Sub(drop.Time()) < briefDrop {
				undone[drop]++
				undone[d]++
			}
		}
	}
	return slices.DeleteFunc(decisions, func(d *Decision) bool { return len(d.Units) > 0 && undone[d] == len(d.Units) })
}
