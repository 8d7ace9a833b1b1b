package three

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// A secondary that waited for the managers would be dropped by its primary meanwhile.
func TestACutFromTheManagersCostsNoThirdCopy(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Copies: 3}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		write := func() {
			for range 200 {
				s.Write(c, '1')
				time.Sleep(5 * time.Millisecond)
			}
		}
		write()
		dropped, secondary := s.Decided("drop-copy"), s.Unit().Copies[1:2]
		s.CutBetween(true, secondary, s.Named("m"))
		write()
		s.CutBetween(false, secondary, s.Named("m"))
		s.Whole()
		s.Expect(c, '1')
		s.BlamesNobody()
		if s.Decided("drop-copy") > dropped {
			s.Error("a secondary was dropped")
		}
	})
}
