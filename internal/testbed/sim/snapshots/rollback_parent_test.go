package snapshots

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The clone has overwritten the block that it can no longer inherit. The rollback would trade that write for an error.
func TestACloneIsNotRolledBackOntoALostParent(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f := newFamily(s)
		var parent, snapshot string
		f.edit("v", change{0, block, 'a'})
		quarantined := f.acceptOldCopy("v", func() {
			f.edit("v", change{0, block, 'b'})
			time.Sleep(10 * time.Second)
			parent = f.snapshot("v")
			clone := f.clone(parent)
			snapshot = f.snapshot(clone)
			f.edit(clone, change{0, block, 'c'})
		})
		s.ExpectRefusal(f.tryRollBack(snapshot), parent)
		s.Must(s.UseAside(quarantined))
		s.Must(f.tryRollBack(snapshot))
	})
}
