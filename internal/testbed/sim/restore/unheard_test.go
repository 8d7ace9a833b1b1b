package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The managers lose power, and a server dies before they are back. Their disks are whole, but they cannot know that.
func TestCopyWaitsForAPartnerThatIsUnheardSinceAGap(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(s *sim.Story){
		"until it returns":          func(s *sim.Story) { s.Must(s.Start(s.A)) },
		"until it is given up":      func(s *sim.Story) { s.DiskLost(s.A) },
		"until an operator accepts": func(s *sim.Story) { s.AcceptLoss(s.B) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.EachManager(s.Kill)
				s.Must(s.Stop(s.A, true))
				s.EachManager(s.Start)
				s.ExpectUnavailable(c)
				s.ExpectOneWayOut(s.A)
				release(s)
				if s.Record().Accepted != 0 {
					c = s.Remount(c)
				}
				s.Expect(c, '1')
				s.Must(s.Start(s.A))
				s.Write(c, '2')
			})
		})
	}
}

// The log is reverted to when the first server had the only copy. In its lost
// end the second had it. Each goes on alone in one history, and neither copy is given up for the other.
func TestCopiesThatWentSeparateWaysWaitForAnOperator(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.B, true))
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		// The other servers go back too, or their catalogs would give the old log away at once.
		rewind := s.CopyDisks(slices.DeleteFunc(append(s.Named("m"), s.Named("s")...), func(name string) bool { return name == s.B })...)
		s.Must(s.Start(s.B))
		s.Whole()
		s.Must(s.Stop(s.A, true))
		s.Write(c, '2')

		others := slices.DeleteFunc(slices.Concat(s.Named("s"), s.Named("g")), func(name string) bool { return name == s.A || name == s.B })
		for _, name := range append(others, s.B) {
			s.Must(s.Stop(name, true))
		}
		rewind()
		s.Restart(others...)
		_, err := s.Admin().Drain(s.Context(), s.B, true) // so that the unit takes an epoch after the gap
		s.Must(err)
		time.Sleep(10 * time.Second)
		s.Write(s.Connect("w2", "g2"), '3')

		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.Restart(s.Named("s")...)
		_, err = s.Admin().FinishRestore(s.Context(), nil)
		s.Must(err)
		s.Restart(s.Named("g")...)
		c = s.Connect("w1", "g1")
		s.ExpectUnavailable(c)
		s.AcceptLoss(s.B)
		c = s.Remount(c)
		s.Expect(c, '2')
	})
}
