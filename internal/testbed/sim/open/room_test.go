package open

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestADeletedSnapshotMakesRoomForAStaleCopy(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		s.Must(s.Kill(s.B))
		takeSnapshot(s)
		s.Fill(c, 16, '2')
		s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + 8*sim.MiB)
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		before := s.UsedBytes(s.A)
		_, err := s.Admin().DeleteSnapshot(s.Context(), admin.SnapshotRef{Volume: "v", Name: "s"})
		s.Must(err)
		time.Sleep(time.Minute)
		known.Bug(s, known.Always, s.Unit().Degraded && s.UsedBytes(s.A) >= before, "no room came back, and the unit has one copy")
	})
}
