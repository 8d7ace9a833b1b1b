package writes

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// With no manager there can be no approval, so a write that either copy cannot
// sync must fail. Random faults seldom show an early acknowledgement, since the
// other copy makes good whatever one of them loses.
func TestNoAcknowledgementUntilBothCopiesHaveSynced(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				for _, name := range s.Fleet().Managers {
					s.Must(s.Stop(name, true))
				}
				s.Must(s.BreakDisk(map[string]string{"primary": s.A, "secondary": s.B}[role], chaos.HangDisk, true))
				s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
			})
		})
	}
}

// Everything loses power at the instant of an acknowledgement, and either copy's disk is gone for good.
func TestEitherCopyAloneHasAWriteAtItsAcknowledgement(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				for round := range byte(8) {
					copies := s.Unit().Copies
					s.Write(s.Connect("w1", "g1"), round+1)
					for _, name := range s.Names {
						s.Must(s.Stop(name, true))
					}
					s.Must(s.Wipe(map[string]string{"primary": copies[1], "secondary": copies[0]}[role]))
					for _, name := range s.Names {
						s.Must(s.Start(name))
					}
					time.Sleep(5 * time.Second)
					s.Expect(s.Connect("w2", "g2"), round+1)
					s.Whole()
				}
			})
		})
	}
}

// However long the only current copy has been down, its stale partner does not take its place.
func TestStaleCopyNeverReplacesADownServer(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.A, true))
		s.Write(c, '2')
		for _, name := range []string{s.B, "g1"} { // no gateway is left to bear witness
			s.Must(s.Stop(name, true))
		}
		time.Sleep(10 * time.Second)
		s.Must(s.Start("g1")) // it has forgotten, and no wait for it hides the stale copy
		s.Must(s.Start(s.A))
		time.Sleep(cluster.DefaultSettings().RebuildAfter)
		c = s.Connect("w2", "g2")
		s.ExpectUnavailable(c)
		s.Must(s.Start(s.B))
		s.Expect(c, '2')
	})
}
