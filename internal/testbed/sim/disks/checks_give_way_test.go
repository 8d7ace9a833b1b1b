package disks

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The scrub, which checks chunks as the vetting of a replaced copy does, could use all the budget. The resync needs it for 32 s.
func TestChecksOfChunksGiveWayToAResync(t *testing.T) {
	const chunks = 1024
	sim.TellOn(t, sim.TwoServers, admin.NewVolume{Size: chunks * sim.MiB, UnitSize: chunks * sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		scatter := func(b byte) {
			for i := range int64(chunks) {
				s.Must(c.Write(sim.BlockOf(b), i*sim.MiB))
			}
		}
		scatter('1')
		s.Must(s.Kill(s.B))
		scatter('2')
		_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "2MiB", "scrub-every": "1m"})
		s.Must(err)
		time.Sleep(time.Minute)
		s.Must(s.Start(s.B))
		s.Within(2*time.Minute, "the resync", s.Whole)
	})
}
