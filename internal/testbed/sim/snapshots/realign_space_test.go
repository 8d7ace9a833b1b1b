package snapshots

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The record tells only of the last rollback, so after two the copy cannot simply empty the layers of the first.
func TestACopyThatMissedRollbacksNeedsNoRoomForBothFormsOfItsUnit(t *testing.T) {
	const size = 32 * sim.MiB
	for rollbacks := 1; rollbacks <= 2; rollbacks++ {
		t.Run(fmt.Sprint(rollbacks), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
				f := newFamily(s)
				first := f.snapshot("v")
				f.snapshot("v")
				f.edit("v", change{0, size, 'a'})
				awaitCheckpoint()
				s.Must(s.Kill(s.B))
				s.Await("the drop", func() bool { return s.Unit().Degraded })
				s.Must(f.tryRollBack(first))
				f.edit("v", change{0, size - 4*sim.MiB, 'b'})
				if rollbacks == 2 {
					s.Must(f.tryRollBack(f.snapshot("v")))
				}
				s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + size/2)
				s.Must(s.Start(s.B))
				s.AwaitWithin(30*time.Second, "the resync", func() bool { return !s.Unit().Degraded })
				s.Whole()
			})
		})
	}
}
