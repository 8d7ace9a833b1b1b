package overload

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestTheReadsOfAClientThatHasGoneAreGivenUp(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		time.Sleep(time.Minute) // for a checkpoint, so that a start need not read the block
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.Must(err)
		c, err := nbdclient.Connect(s.Context(), conn, "v/desk/wait", nbdclient.Options{})
		s.Must(err)
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop(s.B, true))
		s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: sim.BlockOf(0), Done: func(error) {}}))
		time.Sleep(time.Second)
		c.Close()
		time.Sleep(time.Minute)

		var reads atomic.Int32
		for _, name := range []string{s.A, s.B} {
			s.Must(s.Start(name))
		}
		for _, name := range []string{s.A, s.B} {
			s.Disk(name).InterceptReads(func(file string, _, _ int64) error {
				if strings.HasPrefix(file, "data-") {
					reads.Add(1)
				}
				return nil
			})
		}
		time.Sleep(30 * time.Second)
		if reads.Load() > 0 {
			s.Error("the read was still sent")
		}
		s.Expect(s.Connect("w2", "g1"), '1')
		if reads.Load() == 0 {
			s.Error("a read does not reach the disk, so this test shows nothing")
		}
	})
}

func TestAPrimaryWhoseDiskHasDiedLetsNoCopyGo(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		successors := s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
		time.Sleep(time.Minute)
		for _, name := range successors {
			s.Disk(name).InterceptReads(func(string, int64, int64) error { return syscall.EIO })
		}
		s.Restart(s.A)
		time.Sleep(30 * time.Second)
		if !s.HasData(s.A) {
			s.Error("the only readable copy was deleted")
		}
	})
}
