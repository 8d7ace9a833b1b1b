package sim

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func TestTheReadsOfAClientThatHasGoneAreGivenUp(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		time.Sleep(time.Minute) // for a checkpoint, so that a start need not read the block
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.must(err)
		c, err := nbdclient.Connect(s.Context(), conn, "v/desk/wait", nbdclient.Options{})
		s.must(err)
		s.must(s.Stop(s.a, true))
		s.must(s.Stop(s.b, true))
		s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: blockOf(0), Done: func(error) {}}))
		time.Sleep(time.Second)
		c.Close()
		time.Sleep(time.Minute)

		var reads atomic.Int32
		for _, name := range []string{s.a, s.b} {
			s.must(s.Start(name))
		}
		for _, name := range []string{s.a, s.b} {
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
		s.expect(s.connect("w2", "g1"), '1')
		if reads.Load() == 0 {
			s.Error("a read does not reach the disk, so this test shows nothing")
		}
	})
}

func TestAPrimaryWhoseDiskHasDiedLetsNoCopyGo(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		successors := s.replaceAway(func() { s.must(s.kill(s.a)) })
		time.Sleep(time.Minute)
		for _, name := range successors {
			s.Disk(name).InterceptReads(func(string, int64, int64) error { return syscall.EIO })
		}
		s.restart(s.a)
		time.Sleep(30 * time.Second)
		if !s.hasData(s.a) {
			s.Error("the only readable copy was deleted")
		}
	})
}
