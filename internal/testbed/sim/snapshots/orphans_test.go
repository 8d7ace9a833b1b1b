package snapshots

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// With "lost" for its parent, the log gets the entry that it got at level 6.
func TestACloneThatWasRecoveredWithoutItsParentIsJoinedToIt(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		restore := s.BackUp()
		f, snapshot, clone := withClone(s)
		f.edit(clone, change{0, block, 'c'})
		s.Must(f.tryFlatten(f.clone(snapshot)))
		restore(false)
		s.FinishRestore()
		recoverWith := func(name, parent string, size int64) error {
			_, err := s.Admin().RecoverVolume(s.Context(), admin.Recovery{Name: name, Parent: parent,
				Size: size, UnitSize: volumeSize / 2, Striping: admin.Striping{Stripe: admin.NoStripe}})
			return err
		}
		for _, name := range []string{"recovered-2", "recovered-3"} {
			s.Must(recoverWith(name, "lost", volumeSize))
			_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: name, Writers: []string{"::/0", "0.0.0.0/0"}})
			s.Must(err)
		}
		s.ExpectIn("recovered-2", map[int64]byte{0: 'c'})
		listed, err := s.Admin().Snapshots(s.Context(), "v")
		s.Must(err)
		parent := listed[0].Export

		s.ExpectRefusal(recoverWith("recovered-3", parent, volumeSize), "leave --parent out")
		s.ExpectRefusal(recoverWith("recovered-2", parent, 2*volumeSize), "only the parent")
		s.Must(recoverWith("recovered-2", parent, volumeSize))
		whole := map[int64]byte{0: 'c', block: 'a', 2 * sim.MiB: 0, 4 * sim.MiB: 'b'}
		s.ExpectIn("recovered-2", whole)
		s.ExpectRefusal(recoverWith("recovered-2", parent, volumeSize), "leave --parent out")
		s.ExpectRefusal(f.tryDelete(parent), "recovered-2")
		s.Must(f.tryFlatten("recovered-2"))
		s.Must(f.tryDelete(parent))
		s.ExpectIn("recovered-2", whole)
	})
}
