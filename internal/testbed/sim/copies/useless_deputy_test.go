package copies

import (
	"testing"

	"causeway/internal/testbed/sim"
)

// An empty copy cannot take the deputy's log, so a write has only the primary's disk until the refill ends.
func TestWritesCountAsOnOneDiskWhileAnEmptyCopyIsRefilled(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		s.CopyRate("1MiB")
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		s.Deputy()
		s.Must(s.Wipe(s.B))
		s.Must(s.Start(s.B))
		s.Await("the refill", func() bool { return s.Copied(s.A) > 2*sim.MiB })
		s.Write(c, '3')
		if u := s.Unit(); u.Current != 1 {
			s.Fatalf("the refill has already ended: %+v", u)
		}
		if counted := s.Total("causeway_server_degraded_writes_total"); counted != 1 || s.Decided("degrade") == 0 || !s.Unit().DeputyOnlyRepairs {
			s.Errorf("%d writes count as on one disk, after %d approvals, and the unit is %+v", counted, s.Decided("degrade"), s.Unit())
		}
		s.Whole()
		s.Expect(c, '3')
	})
}
