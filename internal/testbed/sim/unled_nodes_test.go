package sim

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
)

// These are stories of nodes that wait for the managers, although their other links work.

// gaveEIO reports whether a request got EIO. Any other error ends the story.
func (s *story) gaveEIO(err error) bool {
	s.Helper()
	if errors.Is(err, nbd.EIO) {
		return true
	}
	s.must(err)
	return false
}

func TestAFencedGatewayWhoseLinksHealServesWithoutTheManagers(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.cutBetween(true, []string{"g1"}, s.named("s"))
		s.await("the fence", func() bool { return s.decided("fence") > 0 })
		time.Sleep(time.Second)
		s.write(c, '2')

		away := append(s.named("m"), s.besides("g", "g1")...)
		s.isolate(true, away...)
		s.cutBetween(false, []string{"g1"}, s.named("s"))
		time.Sleep(recovery)
		failed := s.gaveEIO(c.Write(blockOf('3'), 0))
		known.Bug(s, known.Always, failed, "a gateway that reaches every server gives EIO, since no manager can lift its fence")

		s.isolate(false, away...)
		s.expect(c, '2')
		s.write(c, '4')
		s.expect(c, '4')
	})
}

func TestANodeWithANewAddressJoinsOnceItReachesAManager(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		joined := func() (at cluster.Epoch) {
			s.View(func(state *placement.State) { at = state.Named("g3").Joined })
			return at
		}
		before := joined()
		s.must(s.kill("g3"))
		s.cutBetween(true, []string{"g3"}, s.named("m"))
		s.nodes["g3"].Addr = "g3:7001"
		s.must(s.Start("g3"))
		time.Sleep(recovery)
		if joined() != before {
			s.Error("g3 joined with no link to a manager, so the cut did not hold")
		}

		s.cutBetween(false, []string{"g3"}, s.named("m"))
		s.await("g3 to join", func() bool { return joined() > before })
		c := s.connect("w1", "g3")
		s.write(c, '1')
		s.expect(c, '1')
	})
}
