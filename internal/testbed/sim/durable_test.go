package sim

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
)

// With no manager there can be no approval, so a write that either copy cannot
// sync must fail. Random faults seldom show an early acknowledgement, since the
// other copy makes good whatever one of them loses.
func TestNoAcknowledgementUntilBothCopiesHaveSynced(t *testing.T) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				for _, name := range s.Fleet().Managers {
					s.must(s.Stop(name, true))
				}
				s.must(s.BreakDisk(map[string]string{"primary": s.a, "secondary": s.b}[role], chaos.HangDisk, true))
				s.expectError("a write", c.Write(blockOf('2'), 0), nbd.EIO)
			})
		})
	}
}

// Everything loses power at the instant of an acknowledgement, and either copy's disk is gone for good.
func TestEitherCopyAloneHasAWriteAtItsAcknowledgement(t *testing.T) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				for round := range byte(8) {
					copies := s.unit().Copies
					s.write(s.connect("w1", "g1"), round+1)
					for _, name := range s.names {
						s.must(s.Stop(name, true))
					}
					s.must(s.Wipe(map[string]string{"primary": copies[1], "secondary": copies[0]}[role]))
					for _, name := range s.names {
						s.must(s.Start(name))
					}
					time.Sleep(5 * time.Second)
					s.expect(s.connect("w2", "g2"), round+1)
					s.whole()
				}
			})
		})
	}
}

// However long the only current copy has been down, its stale partner does not take its place.
func TestStaleCopyNeverReplacesADownServer(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.must(s.Stop(s.a, true))
		s.write(c, '2')
		for _, name := range []string{s.b, "g1"} { // no gateway is left to bear witness
			s.must(s.Stop(name, true))
		}
		time.Sleep(10 * time.Second)
		s.must(s.Start("g1")) // it has forgotten, and no wait for it hides the stale copy
		s.must(s.Start(s.a))
		time.Sleep(cluster.DefaultSettings().RebuildAfter)
		c = s.connect("w2", "g2")
		s.expectUnavailable(c)
		s.must(s.Start(s.b))
		s.expect(c, '2')
	})
}
