package sim

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// expectGatewayWait checks that the one unit is unavailable, and that the status names the gateway and the way out.
func (s *story) expectGatewayWait(gateway string) {
	s.Helper()
	status := s.status()
	w := status.Waits
	if status.Units.Unavailable != 1 || len(w) != 1 || w[0].For != gateway || !strings.Contains(w[0].Reason, gateway) || w[0].Command != "causeway node remove "+gateway {
		s.Fatalf("%d units are unavailable and the waits are %+v, want one for %s", status.Units.Unavailable, w, gateway)
	}
}

func (s *story) removeNode(name string) {
	s.Helper()
	_, err := s.Admin().ForceRemove(s.Context(), name)
	s.must(err)
}

// Only g1 knows of the last write, and it says nothing for ten minutes.
func TestCopiesThatWerePutBackOutwaitASilentGateway(t *testing.T) {
	pairOrAlone(t, func(s *story, alone bool) {
		c, other := s.connect("w1", "g1"), s.connect("w2", "g2")
		s.write(c, '1')
		s.expect(other, '1')
		servers := s.currentCopies(c, alone)
		putBack := s.snapshot(servers...)
		var rightDisks func()
		s.withoutManagers(func() {
			s.isolate(true, "g2", "g3") // an only copy would tell them
			s.write(c, '2')
			rightDisks = s.snapshot(servers...)
			s.isolate(true, "g1")
			putBack()
			s.isolate(false, "g2", "g3")
			s.isolate(true, "g1")
		})
		time.Sleep(10 * time.Minute)
		s.expectUnavailable(other)
		s.expectGatewayWait("g1")

		s.isolate(false, "g1")
		s.expectUnavailable(other)
		rightDisks()
		s.expect(other, '2')
	})
}

// The disks are whole, and a gateway does not come back with the rest.
func TestTheWaitForAGatewayEnds(t *testing.T) {
	for name, release := range map[string]func(s *story){
		"it returns":         func(s *story) { s.must(s.Start("g3")) },
		"it is removed":      func(s *story) { s.removeNode("g3") },
		"a copy is accepted": func(s *story) { s.acceptLoss(s.a) },
	} {
		t.Run(name, func(t *testing.T) {
			pairOrAlone(t, func(s *story, alone bool) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				servers := s.currentCopies(c, alone)
				s.must(s.Stop("g3", true))
				s.restart(servers...)
				s.expectUnavailable(c)
				s.expectGatewayWait("g3")
				release(s)
				began := time.Now()
				s.expect(c, '1')
				if took := time.Since(began); took > 3*time.Second {
					s.Errorf("the unit was served after %v", took)
				}
			})
		})
	}
}

// Each server loses power in turn, twice over, and is back before or after its partner has gone on alone.
func TestAServerWhosePartnerRunsWaitsForNoGateway(t *testing.T) {
	for name, away := range map[string]time.Duration{"at once": 0, "later": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				s.must(s.Stop("g3", true))
				for i, server := range []string{s.a, s.b, s.b, s.a} {
					s.must(s.Stop(server, true))
					time.Sleep(away)
					s.must(s.Start(server))
					time.Sleep(20 * time.Second)
					s.write(c, 'a'+byte(i))
					if status := s.status(); len(status.Waits)+status.Units.Degraded > 0 {
						s.Fatalf("after the restart of %s the units are %+v, and the waits %+v", server, status.Units, status.Waits)
					}
				}
			})
		})
	}
}
