package three

import (
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/sim"
)

// leaveAsAnOldRelease gives stopped servers no pending replicas, and catalogs of the last version from before those.
func leaveAsAnOldRelease(s *sim.Story, id cluster.UnitID, servers ...string) {
	for _, server := range servers {
		s.EditState(server, id, func(_ *store.Store, op *store.Op) { op.PendingReplicas = &cluster.PendingReplicas{} })
		s.Must(disk.WriteFile(s.Disk(server), "catalog", wire.MarshalFile(struct{ Version int }{3})))
	}
}

func TestManagersThatForgetARejoinOfAnOldReleaseLoseNoWrite(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		id := s.Record().ID
		s.Must(s.Stop(s.B, true))
		startSlowMove(s, func(s *sim.Story) { s.Must(s.Start(s.B)) })
		revert := copyDisks(s, s.Named("m")...)
		awaitCounted(s, s.B)
		s.Must(s.Stop(s.A, true))
		leaveAsAnOldRelease(s, id, s.A)
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.PowerCut(s.B, revert)
		s.Restart(s.A)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.ExpectOneWayOut(s.B)
		restoreWith(s, s.B)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

// The old copies start so late that the move would have been called off.
func TestManagersThatForgetAMoveOfAnOldReleaseLoseNoWrite(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], sim.OneUnit, func(s *sim.Story) {
		id := s.Record().ID
		s.RebuildsSoon()
		target := startSlowMove(s, drain)
		revert := copyDisks(s, s.Named("m")...)
		awaitCounted(s, target)
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop(s.B, true))
		leaveAsAnOldRelease(s, id, s.A, s.B)
		s.WriteTo("v", map[int64]byte{0: '2'})
		for _, name := range s.Names {
			s.Must(s.Stop(name, true))
		}
		revert()
		s.EachManager(s.Start)
		s.Restart(s.Named("g")...)
		time.Sleep(time.Minute)
		for _, name := range []string{s.A, s.B} {
			s.Command(placement.Command{Drain: &placement.Switch{Name: name}})
		}
		s.Restart(s.A, s.B)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		restoreWith(s, target)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}
