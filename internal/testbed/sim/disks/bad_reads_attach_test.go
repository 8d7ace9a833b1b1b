package disks

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func TestReadsOfABadBlockThroughAttachHoldUpNoSoundRead(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		rotWithTheOtherCopyAway(s, c)
		var outcomes []func() error
		for range 40 { // five times what a flow has under way
			outcomes = append(outcomes, s.BeginRead(c, 0, sim.MiB))
		}
		time.Sleep(100 * time.Millisecond)
		got := make([]byte, 4096)
		s.Within(time.Second, "a read of a sound block", func() { s.Must(c.Read(got, 0)) })
		if !bytes.Equal(got, sim.BlockOf('2')) {
			s.Error("the sound block does not hold what was written")
		}
		s.Within(sim.Deadline+3*time.Second, "the errors", func() {
			for _, outcome := range outcomes {
				s.ExpectError("a read of the bad block", outcome(), nbd.EIO)
			}
		})
	})
}
