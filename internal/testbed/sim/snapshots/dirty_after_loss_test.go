package snapshots

import (
	"slices"
	"testing"

	"causeway/internal/testbed/sim"
)

// An incremental backup copies the blocks that are dirty between two snapshots.
func TestAUnitRewrittenAfterALossIsDirtyOnlyWhereItChanges(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.AcceptNothing()
		s.Fill(s.Connect("w3", "g1"), volumeSize/sim.MiB, 'b')
		o := &operator{Story: s}
		since, until := o.snapshot(), o.snapshot()
		dirty := dirtyBlocks(s, openDirty(s, s.Dial("w2", "g2"), since, until))
		if slices.Contains(dirty, true) {
			s.Error("blocks are dirty, though nothing was written between the snapshots")
		}
	})
}

func TestEveryChangeAfterALossIsDirty(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.AcceptNothing()
		o, c := &operator{Story: s}, s.Connect("w3", "g1")
		s.Fill(c, 2, 'b') // the rest stays lost
		since, want := o.snapshot(), make([]bool, volumeSize/block)
		var later []string
		for _, edit := range []change{{block, block, 'c'}, {sim.MiB, sim.MiB, 0}, {2 * sim.MiB, block, 'd'}, {3 * sim.MiB, sim.MiB, 0}, {4 * sim.MiB, block, 0}} {
			s.Must(edit.send(c))
			copy(want[edit.at/block:], slices.Repeat([]bool{true}, int(edit.size/block)))
			later = append(later, o.snapshot())
		}
		between, until := later[:len(later)-1], later[len(later)-1]
		expectDirty := func() {
			if dirty := dirtyBlocks(s, openDirty(s, s.Dial("w2", "g2"), since, until)); !slices.Equal(dirty, want) {
				s.Fatal("the dirty blocks are not those that were changed")
			}
		}
		expectDirty()
		for _, name := range between {
			o.delete(name)
			expectDirty()
		}
	})
}
