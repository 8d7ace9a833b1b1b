package writes

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The clock is virtual, so this counts syncs in a row.
func TestBothDisksSyncALoneWriteAtOnce(t *testing.T) {
	const writes, slower = 50, 5 * time.Millisecond
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		timeWrites := func() time.Duration {
			began := time.Now()
			for range writes {
				s.Write(c, '2')
			}
			return time.Since(began) / writes
		}
		usual := timeWrites()
		for _, server := range []string{s.A, s.B} {
			s.Disk(server).DelayWriteSyncs(func(string) { time.Sleep(slower) })
		}
		if took := timeWrites(); took-usual > slower*3/2 {
			s.Errorf("with syncs that are %v slower, a write takes %v in place of %v", slower, took, usual)
		}
	})
}
