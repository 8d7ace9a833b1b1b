package snapshots

import (
	"strings"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestARecoveredCloneIsJoinedToItsParent(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		restore := s.BackUp()
		f, snapshot, clone := withClone(s)
		f.edit(clone, change{0, block, 'c'})
		s.Must(f.tryFlatten(f.clone(snapshot)))
		restore(false)
		s.FinishRestore()
		recoverWith := func(name, parent string) error {
			_, err := s.Admin().RecoverVolume(s.Context(), admin.Recovery{Name: name, Parent: parent,
				Size: volumeSize, UnitSize: volumeSize / 2, Striping: admin.Striping{Stripe: admin.NoStripe}})
			if err == nil {
				_, err = s.Admin().SetAccess(s.Context(), admin.Access{Name: name, Readers: []string{"::/0", "0.0.0.0/0"}})
			}
			return err
		}
		listed, err := s.Admin().Snapshots(s.Context(), "v")
		s.Must(err)
		parent := listed[0].Export

		s.ExpectRefusal(recoverWith("recovered-3", parent), "leave --parent out")
		s.Must(recoverWith("recovered-3", ""))
		if err := recoverWith("recovered-2", ""); err == nil || !strings.Contains(err.Error(), "--parent") {
			s.Fatalf("recovering the clone without its parent gave %v", err)
		}
		s.Must(recoverWith("recovered-2", parent))
		s.ExpectIn("recovered-2", map[int64]byte{0: 'c', block: 'a', 2 * sim.MiB: 0, 4 * sim.MiB: 'b'})
		s.ExpectIn("recovered-3", map[int64]byte{0: 'a', 2 * sim.MiB: 0, 4 * sim.MiB: 'b'})
		s.ExpectRefusal(f.tryDelete(parent), "recovered-2")
	})
}
