package three

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// slowRelief has the primary die while the dropped copy is cut off, and then lets that take the deputy's log, which needs some seconds.
func slowRelief(s *sim.Story, c *nbdclient.Client, deputy string) {
	s.Fill(c, 8, '3')
	c.Disconnect(s.Context())
	s.Must(s.Stop(s.A, true))
	time.Sleep(10 * time.Second)
	s.Must(s.Throttle(deputy, 512<<10))
	s.Isolate(false, s.B)
}

func acceptWhatIsOffered(s *sim.Story, server string) error {
	risks, err := s.Admin().Stuck(s.Context(), server)
	if err == nil && len(risks) > 0 {
		_, err = s.Admin().AcceptLoss(s.Context(), server, risks)
	}
	return err
}

func TestAcceptLossDoesNotBeatARelief(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *sim.Story){
		"down":           func(*sim.Story) {},
		"declared lost":  func(s *sim.Story) { s.GiveUpDisk(s.A) },
		"back but empty": func(s *sim.Story) { s.Must(s.Wipe(s.A)); s.Must(s.Start(s.A)) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
				slowRelief(s, c, deputy)
				lose(s)
				explained := false
				s.AwaitWithin(2*time.Minute, "a relief or an acceptance", func() bool {
					for _, server := range []string{s.B, s.A} {
						err := acceptWhatIsOffered(s, server)
						explained = explained || err != nil && strings.Contains(err.Error(), "from the log of "+deputy)
					}
					return s.Unit().Copies[0] == s.B || s.Record().Accepted != 0
				})
				if !explained {
					s.Error("no refusal has named the deputy")
				}
				s.Must(s.Throttle(deputy, 0))
				s.ExpectAt(s.Connect("w2", "g2"), map[int64]byte{0: '3', 8*sim.MiB - 4096: '3'})
			})
		})
	}
}

func TestALossIsAcceptedOnlyOnceAStoppedDeputyIsGivenUp(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		slowRelief(s, c, deputy)
		time.Sleep(3 * time.Second)
		s.Must(s.Stop(deputy, true))
		time.Sleep(10 * time.Second)
		s.ExpectRefusal(acceptWhatIsOffered(s, s.B), "run `causeway node disk-lost "+deputy+"` first")
		s.GiveUpDisk(deputy)
		var risks []admin.Risk
		s.AwaitWithin(time.Minute, "an offer", func() bool {
			risks, _ = s.Admin().Stuck(s.Context(), s.B)
			return len(risks) > 0
		})
		s.AcceptLoss(s.B)
		s.Write(s.Connect("w2", "g2"), '4')
	})
}
