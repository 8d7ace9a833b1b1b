package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
)

// A server has a block's last readable version in a file, and no copy of the unit. During a comparison it is given a copy of the other history.
func TestAKeptFileOutlastsALookAtTheOtherHistory(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		whole := func() bool { return !s.unit().Degraded }
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.must(s.kill(s.b))
		s.write(c, '2')
		s.must(s.kill(s.a))
		s.must(s.Start(s.b))
		time.Sleep(10 * time.Second)
		s.acceptLoss(s.b)
		s.must(s.Start(s.a))
		s.awaitWithin(time.Minute, "a second copy", whole)
		partner := slices.DeleteFunc(s.unit().Copies, func(name string) bool { return name == s.b })[0]

		s.write(c, '3')
		s.must(s.kill(s.b))
		s.must(c.Write(blockOf('x'), 0))
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.rot(partner, blockOf('x'))
		s.resyncSecondary()
		s.drainKeeper()
		_, err := s.Admin().Drain(s.Context(), s.b, false)
		s.must(err)
		c.Disconnect(s.Context())
		time.Sleep(10 * time.Second)
		if files := s.keptFiles(s.b); len(files) != 1 {
			s.Fatalf("before the comparison, the server keeps %v", files)
		}

		s.must(s.useAside(s.a))
		s.awaitWithin(time.Minute, "a second copy of the other history", whole)
		time.Sleep(20 * time.Second)
		s.must(s.useAside(partner))
		s.expectError("a read of the bad block after changing back", s.connect("w1", "g1").Read(blockOf(0), 0), nbd.EIO)
		s.expectKeptFile("after changing back")
	})
}
