package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// The scrub, which checks chunks as the vetting of a replaced copy does, could use all the budget. The resync needs it for 32 s.
func TestChecksOfChunksGiveWayToAResync(t *testing.T) {
	const chunks = 1024
	tellOn(t, twoServers, admin.NewVolume{Size: chunks * mib, UnitSize: chunks * mib}, func(s *story) {
		c := s.connect("w1", "g1")
		scatter := func(b byte) {
			for i := range int64(chunks) {
				s.must(c.Write(blockOf(b), i*mib))
			}
		}
		scatter('1')
		s.must(s.kill(s.b))
		scatter('2')
		_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "2MiB", "scrub-every": "1m"})
		s.must(err)
		time.Sleep(time.Minute)
		s.must(s.Start(s.b))
		s.within(2*time.Minute, "the resync", s.whole)
	})
}
