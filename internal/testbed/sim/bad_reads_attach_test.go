package sim

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
)

func TestReadsOfABadBlockThroughAttachHoldUpNoSoundRead(t *testing.T) {
	tellOn(t, twoServers, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.rotWithTheOtherCopyAway(c)
		var outcomes []func() error
		for range 40 { // five times what a flow has under way
			outcomes = append(outcomes, s.beginRead(c, 0, mib))
		}
		time.Sleep(100 * ms)
		got, began := make([]byte, 4096), time.Now()
		s.must(c.Read(got, 0))
		known.Bug(s, known.Always, time.Since(began) > time.Second, "a read of a sound block waited behind those of a bad one")
		if !bytes.Equal(got, blockOf('2')) {
			s.Error("the sound block does not hold what was written")
		}
		s.within(deadline+3*time.Second, "the errors", func() {
			for _, outcome := range outcomes {
				s.expectError("a read of the bad block", outcome(), nbd.EIO)
			}
		})
	})
}
