package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// A server has a block's last readable version in a file, and no copy of the unit. During a comparison it is given a copy of the other history.
func TestAKeptFileOutlastsALookAtTheOtherHistory(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
		whole := func() bool { return !s.Unit().Degraded }
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		c = s.Remount(c)
		s.Must(s.Start(s.A))
		s.AwaitWithin(time.Minute, "a second copy", whole)
		partner := slices.DeleteFunc(s.Unit().Copies, func(name string) bool { return name == s.B })[0]

		s.Write(c, '3')
		s.Must(s.Kill(s.B))
		s.Must(c.Write(sim.BlockOf('x'), 0))
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.Rot(partner, sim.BlockOf('x'))
		s.ResyncSecondary()
		s.DrainHolder()
		_, err := s.Admin().Drain(s.Context(), s.B, false)
		s.Must(err)
		c.Disconnect(s.Context())
		time.Sleep(10 * time.Second)
		if files := s.KeptFiles(s.B); len(files) != 1 {
			s.Fatalf("before the comparison, the server keeps %v", files)
		}

		s.Must(s.UseAside(s.A))
		s.AwaitWithin(time.Minute, "a second copy of the other history", whole)
		time.Sleep(20 * time.Second)
		s.Must(s.UseAside(partner))
		s.ExpectError("a read of the bad block after changing back", s.Connect("w1", "g1").Read(sim.BlockOf(0), 0), nbd.EIO)
		s.ExpectKeptFile("after changing back")
	})
}
